# What no restart can go on with is refused in a calm run

Five kinds of program ran well until their first fault, and then lost data or answered wrongly with status 0. Each had a test or a script that showed it.
In each, Polder could not tell the safe use from the harmful one, and assumed the safe one. Refusals at the restart had been added for the commonest cases. They came hours into a job, and only where a file's name or first bytes were on a list.

The rule is now the reverse. Such a program fails at its first boundary, with or without a fault, and the message names a remedy that a test takes through a crash.

## A file that a library holds

A gzip stream or a netCDF file that stays open has records in memory that no save holds.

| option | result |
|---|---|
| refuse at the restart, by first bytes, name or Python class | It missed a dataset that was opened as it was, and every library that was not listed. Deleted |
| flush each known library at saves | The bytes would depend on when saves came, and unknown libraries stay unknown |
| **ask who has opened the file** | A probe named the opener rightly from the return address of `open` for netCDF, HDF5, zlib, GDAL, SQLite, Python, C, C++ and Fortran. Chosen |
| an audit hook for Python's `open` | It misses files that were opened before `import polder`, and `gzip.open(open(...))`, where the program opens and the library writes |
| **ask who holds Python's file object** | It finds both, and SciPy's `netcdf_file`, which is pure Python. Chosen |

The program is its executable and each library that calls Polder. Python, libstdc++ and libgfortran pass because saves flush their buffers, and SQLite because it has none between transactions. All else is refused.
Python's standard library is finite, so there the few packages with a state are listed, and any installed package is refused.

The check runs at the end of a superstep in which a file was opened for writing, and before each save. So any other superstep pays one call, and a file that is opened after the last loop is never refused.
The search of Python's objects runs only if a new file stays open, and outside saves at most 32 times.

**A statically linked library** has the executable's addresses. Three ways were weighed:

- Its symbols, such as `gz_open`, are gone from a stripped program, and would be a list again.
- To refuse every bare descriptor of the executable would refuse the program's own tables and logs, which restarts handle.
- Its format shows in the file: the first bytes of netCDF, HDF5 and zip, and the endings of compressed files. That is checked at the boundary, and also catches a descriptor that the program has handed to `gzdopen`.

What remains is a static library with a format of its own, or one that writes such a format through a descriptor that the program or `os.open` has given it. Its buffer is a variable of the executable that outlives a superstep and is not kept. Nothing tells it from the program's own, and the first of the four rules covers both. `polder check` compares the files.

**The remedy had a bug of its own.** A dataset that each superstep opens, and extends at `len(time)`, got its records twice after a crash, as did a zip file in mode `a`. The replay found the later records. The test of the remedy showed that, and it belongs to [a rank's own files](own-files.md).

## A log of several ranks

The notes tell who has appended to a file and who holds it, but to read them takes a look at every agent's file. With a log for each of 4,096 ranks, one look for each would be 16 million reads.
To read them only when they are stale would make the refusal depend on timing. So empty marks beside the notes say "one rank", "several", "held" and "renamed", and the notes are read only if "several" meets one of the last two.
A rank makes its mark after its note and before its look, so of two ranks at least one sees the other. The marks decide nothing: a restarted rank counts as a second one, and the notes then clear it.

A first plan refused every rename of a shared log. But a log that is renamed once, as when it is done, is handled. So the refusal comes at the first append under the old name, before that changes anything.
A log that others have left for good before its holder's first change is that rank's own, and passes.

## Fortran's allocatables

An elemental procedure is never called for an empty array, and a swap frees nothing. So no call of Polder showed that a kept allocatable of a derived type had moved.

| option | result |
|---|---|
| an argument of assumed rank | gets a copy of the descriptor |
| search static memory for descriptors | found only a module's arrays, and refused two pointers that exchanged their targets. Deleted |
| refuse the heap at run time | never sees the empty array |
| **narrow the generic, and let the program add its type** | gfortran passed the real descriptor through growth from empty and through a swap, at `-O0` and `-O2`. Chosen |

A descriptor does not say whether its type has allocatable components, so the call takes a value of the type too. An array that was never allocated has no type in its descriptor, and is refused.
`polder_keep_fixed` takes `class(*)` of assumed rank, which does see an empty array. gfortran 12 passes the parent's address for a derived component of each element, so that is refused.

Twelve moves that failed the job, or were lost, now come through rollbacks. A save of an earlier release holds such an array as plain cells, often joined to its neighbours. It is taken apart again, but needs `--accept-incomplete-save`, since it cannot show a swap.

## A dead local

A function that is forced inline has no frame, so nothing showed that its kept local had died. The compiler gave the place to the next function's vectors, and a rollback wrote a dead process's pointers over them.

| option | why not |
|---|---|
| `-fstack-reuse=none` for users | Clang does not know it, and a hand-written command line lacks it |
| declare `keep` as returning twice | It forbids the inlining, but also slows the caller's loops |
| restore only what the loop has changed | A seed that was read from the clock before the loop would no longer come back |
| compare the source functions of keep and loop | A `main` that keeps and a solver that loops look the same |

Old bytes harm another variable only if they are addresses. So a loop refuses a kept local in which a word has become an address of this process since the last loop ended. A sound variable meets that only if it has pointers, or is given uninitialised bytes between two loops.
A dead `std::vector`, or pointers that appear only within the later loop, still pass. Those programs use an object after its end, which C++ leaves undefined and the manual forbids.

## Old saves

Saves of 0.1.0 and 0.2.0 have the same bytes whether a loop ran out or returned in its last superstep. The save alone can therefore rule nothing out once any loop has finished.
To refuse all those would have refused every such save among the fixtures, none of which has lost anything. So the program is asked: a loop without a `return` cannot have taken one.

Python's bytecode tells exactly. For C and C++ only the source does, since an exception leaves a loop by the same destructor as a `return`. The loop's statement is read from its file, and any doubt refuses: a macro, a lambda's `return`, a missing file, or one that is newer than the executable.
It runs only for saves of those two releases.

A Python save of 0.3.0 has no variables, and is refused if a loop names anything that it may have changed. That missed the globals of a comprehension, an import in the body, and `globals()`. They count now.
