# Python's views and loops

## A view that outlives its superstep

A C++ view checks a clock on each access. NumPy checks nothing, and the tile's two buffers swap, so a
stale array would change live data without a word. Python makes that easy: a variable outlives its loop.

| option | verdict |
|---|---|
| Clear the view's `writeable` flag at the boundary. | Each slice has its own flag, and stale reads still pass. |
| Fail if any slice is still alive. | `inner = now[1:-1, 1:-1]` is alive, and innocent. |
| A subclass that registers its slices. | NumPy reuses temporaries only for exact `ndarray`s, so large stencils would pay. Not built. |
| Map the tile anew for each superstep, and protect the old mapping. | System calls and page faults in every step. Not built. |
| Plain arrays that are emptied in place. | Chosen. |

NumPy points every slice's `base` at the first array of the chain. A hidden anchor there counts the
survivors by its reference count. If there are any, the variables of the calling frames are searched,
and a survivor that is not found ends the job. A superstep with two views took 2.3 microseconds, and 2.8
with two slices to search for.

Inside a stencil the same superstep costs about 6 microseconds, which misses the aim of 5% for tiles
under 512 x 512. The first suspect was the tile's padded rows, but the bare stencil on a 128 x 128
tile's memory took 38.2 microseconds against 37.6. Taking views beside a stencil on other memory gave
the whole gap (43.8), so it is the calls, probably with cold caches. Their profile is flat: the largest
entry after the interpreter's loop is `malloc`, at 4%.

## `break` or an exception

`break` must pass the boundary, and an exception must not. A generator sees `GeneratorExit` for both. An
iterator written in C can tell, because the interpreter drops it with the exception still pending.
pybind11 hides that from destructors, so the type has its own `tp_dealloc`.

## The time of each call

`bench/languages/time-operations --repeats 7` times a whole superstep with one operation in it, on one `double`
or on 1 MiB of them. It runs a lone worker with no agent, so that no network hides what a language adds.
These are microseconds, the best of 7 runs, on 32 AMD EPYC cores with a load average of 50 to 60.

| operation | C++, 8 B | C, 8 B | Python, 8 B | C++, 1 MiB | C, 1 MiB | Python, 1 MiB |
|---|---|---|---|---|---|---|
| none | 0.6 | 0.6 | 1.0 | | | |
| `read` and `overwrite`, open array | 1.0 | 1.0 | 2.7 | 82 | 83 | 84 |
| `put` a box | 1.1 | 1.1 | 3.0 | 132 | 176 | 133 |
| `get` a box | 0.8 | 0.8 | 2.5 | 42 | 43 | 50 |
| gather | 0.7 | 0.7 | 2.2 | 3,356 | 3,248 | 3,818 |
| `add` at points | 1.0 | 1.0 | 2.5 | 8,150 | 7,775 | 8,323 |
| `set` and `get` a list | 0.6 | 0.6 | 2.2 | 95 | 78 | 99 |
| `sum` | 2.7 | 2.6 | 3.8 | 405 | 403 | 415 |
| `broadcast` | 0.8 | 0.8 | 1.8 | 52 | 68 | 67 |
| `all_gather` | 0.8 | 0.8 | 1.7 | 49 | 47 | 56 |
| `send` and `receive` | 0.9 | 1.0 | 3.1 | 1,747 | 2,048 | 1,660 |

The same command times a five-point NumPy stencil by itself, and with a superstep and two views for each
step. Polder adds 4 to 11 microseconds a step, which is under 5% for tiles of 512 x 512 and up.

| tile | bare NumPy | in Polder | added |
|---|---|---|---|
| 128 x 128 | 30 | 34 | 16% |
| 256 x 256 | 121 | 132 | 9% |
| 512 x 512 | 460 | 470 | 2% |
| 1024 x 1024 | 2,594 | 2,530 | -2% |
| 2048 x 2048 | 17,318 | 17,196 | -1% |
