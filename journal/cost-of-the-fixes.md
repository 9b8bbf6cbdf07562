# What the fixes since `cd084d8` cost in all

`cd084d8` and `15adba5` took turns on an otherwise idle host with 32 cores (AMD EPYC), three times each. Times are medians of whole
commands, in seconds. `run` stands for `polder run --shape 2x3 --local 6`.

| command | `cd084d8` | `15adba5` | ratio |
|---|---|---|---|
| `polder-flood --synthetic wet --cells 1024 --steps 3000` | 6.94 | 9.84 | 1.42 |
| `run -- polder-flood --synthetic basin --cells 2048 --steps 3000` | 3.80 | 4.85 | 1.28 |
| `run --save-every job=3 -- polder-flood --synthetic wet --cells 4096 --steps 300` | 3.58 | 4.67 | 1.30 |
| `run -- example-pagerank 1000000 20` | 3.75 | 3.71 | 0.99 |
| `run --save-every job=1 -- dawdler 100 GATE` | 2.62 | 6.45 | 2.46 |
| the same with `job=10` | 1.59 | 1.87 | 1.18 |
| `run -- chatter 20000 5 50`, into a file | 11.63 | 11.65 | 1.00 |

The forecast pays for [its scheme](bugs/supercritical-flow-breaks-into-false-surges.md). A job with `--save-every job=N` now
[waits for its job saves](bugs/job-runs-4n-ahead-of-its-job-save.md). `0f74894` gave 9.78, 4.77, 6.75 and 1.88 for the first, second, fifth
and sixth rows. So the later fixes to inputs, lines, memory and views added nothing there that these runs can tell.

The cures for fast flow and [for weirs](bugs/weir-passes-too-much.md) cost far more. By the same method:

| command | `cd084d8` | `3de33b0` | ratio |
|---|---|---|---|
| `polder-flood --synthetic wet --cells 1024 --steps 3000` | 7.03 | 24.58 | 3.50 |
| `run -- polder-flood --synthetic basin --cells 2048 --steps 3000` | 4.32 | 7.86 | 1.82 |
| `run -- example-pagerank 1000000 20` | 3.73 | 3.85 | 1.03 |
| `run -- hoarder update 32 40` | 3.80 | 4.10 | 1.08 |

Steep terrain also takes more steps: up to 3.2 times as many in one trial of `46fffc6`.

The cure for low, ramped and oblique weirs adds this, by the same method:

| command | `2276035` | `3e9999e` | ratio |
|---|---|---|---|
| `polder-flood --synthetic wet --cells 512 --steps 3000` | 6.10 | 9.90 | 1.62 |
| `run -- polder-flood --synthetic basin --cells 2048 --steps 3000` | 7.70 | 10.25 | 1.33 |
| `run -- example-pagerank 1000000 20` | 3.69 | 3.83 | 1.04 |

In all, with [the cure for breaches](bugs/breach-passes-too-much.md). `basin` stands for `run --spares 2 -- polder-flood --synthetic basin --cells 2048 --steps 9000`.

| command | `cd084d8` | `8806993` | ratio |
|---|---|---|---|
| `polder-flood --synthetic wet --cells 512 --steps 3000` | 1.76 | 9.79 | 5.56 |
| `basin` | 8.33 | 26.78 | 3.22 |
| `basin`, with a machine of one pod killed after 3 s and one of the other after 6 s | 11.02 | 29.94 | 2.72 |
| `run -- example-pagerank 1000000 20` | 3.75 | 3.65 | 0.97 |

The two crashes cost about 3 s in both. Each pod rolled back once, and every run had its commit's calm digest.

With the cures for [thin runoff](bugs/thin-runoff-on-large-cells-reads-low.md), at `5cb74a9`, the first two rows were 1.74 against 9.78 (5.63) and 7.82 against 28.43 (3.63).

Not measured: Zarr output and Python.
