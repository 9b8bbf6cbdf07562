# Python saves its variables

## The problem

A rollback starts a program again from `main` and leaves out the supersteps that were saved, so it lost what they had done to variables. A guard of 1,270 lines read
bytecode to guess which losses mattered. It missed [what called functions change](bugs/local-variable-of-a-loop-is-lost-silently.md), such as a generator of random numbers, and
[stores that look like scratch](bugs/python-guard-misses-out-into-a-slice.md). Each time it was made stricter, it [refused sound programs](bugs/list-of-timings-on-self-refuses-the-resume.md).
A result and a scratch buffer have the same bytecode, so no such guard can be right.

Restoring scratch or a timer is harmless. So if all is restored, nothing need be guessed. A prototype of 57 lines, on a mock loop, restored 52 of 53 losing cases. It missed `enumerate`, whose count
lies on the interpreter's stack. That check stays, with the one for comprehensions, and the one that tells `break` from `return` and from an exception.

## Which moments must be kept

| option | verdict |
|---|---|
| All variables as of the save, restored on arrival | The code between loops runs first, with stale values. It would take other paths, divide by a count of 0, or write `np.save(result)` over the right file. It would also restore the name of another machine's temporary folder. |
| Each loop's changes up to its end, or up to the save | The prototype. Not enough: the start of an outer superstep runs again, and so does a superstep that returns. `time += dt` before an inner loop would count twice. |
| **Each loop's changes up to its end, or up to the start of the superstep that runs again** | Chosen. |

That start has passed before anybody knows that a save or a `return` will come. So it is recorded in every superstep of a loop that has had an inner loop, or whose body has a `return` or an `else`.
Other loops record it as 1% of the time allows. If one then opens its first inner loop unrecorded, the names that it has changed get placeholders that fail the job if they are used.

## Making that cheap

A *survey* (`python/binding/survey.cpp`) holds references and copies no object, and a list that has only grown shares its references with the last survey. Pickling waits for a save.
The prototype pickled every object at every look, which would have been far too slow for each superstep, so the walk is in C++. It takes 6 to 7 µs for a small program.

An array gives no sign of being written, and 1 GiB takes 165 ms to digest. Three surveys for each outer superstep cannot pay that.

| option | verdict |
|---|---|
| `mprotect` and a handler of SIGSEGV | Exact and free, but `readinto` such an array fails with EFAULT, and it does nothing for lists. Not built. |
| The kernel's soft-dirty bits | Clearing them makes every page of the process fault again, tiles too. Not built. |
| NumPy's flag that warns of a write | Private, and compiled code gets a read-only buffer. Not built. |
| **Large objects that have not changed come to rest** | Chosen. Full surveys check them at saves, around outermost loops, in a loop's first three runs, and for 1% of the time. |

If a resting object is found changed, the quick surveys that trusted it cannot tell on which side of them that happened. A rollback that needs one fails the job by name. Outermost loops are
exempt, since their records are in all later saves: one doubt would end all resumes. That makes an outermost loop cost two full surveys.

These are microseconds, from three alternating runs of `bench/languages/variables.py` on two cores of a busy AMD EPYC host, with 0.3.0 first and then this design. The last column is
the stall of ten saves of a lone worker.

| the variables reach | a superstep | one that may return | one with an inner loop | an outermost loop | a save |
|---|---|---|---|---|---|
| little | 3.2-5.1, 2.9-5.1 | 3.0-5.0, 10.0-10.7 | 16-20, 36-40 | 13-18, 430-830 | 21-234, 630-930 |
| 1 GiB, only read | 2.8-4.6, 2.9-4.6 | 3.5-5.1, 10.5-11.7 | 13-19, 12-21 | 10-11, 339,000-382,000 | 23-196, 146,000-180,000 |
| the same, not writeable | | | | | 19-241, 500-1,160 |
| 100,000 dicts | 3.6-5.1, 3.7-4.9 | 3.2-5.1, 8.8-12.7 | 14-22, 26-36 | 15-17, 257,000-322,000 | 23-249, 30,000-49,000 |
| 2 MiB of scratch | 102-116, 76-109 | 90-135, 308-346 | 117-150, 747-831 | 103-141, 4,000-5,100 | |

The 12 to 21 for 1 GiB is too low: the benchmark subtracts two runs that each spend over a second in full surveys. `heat.py 128 300` took 3.26 to 3.58 s before, and 3.30 to 3.61 s now.
Scratch is the worst case, a superstep that does nothing but fill it. With a digest in each survey, its two middle figures were 558 and 1,134. Comparing with the last copy brought them down.

## Other choices

- **Objects are named by paths,** such as `model.rows[3]`, and not by their number in the walk, as in the prototype. Numbers shift with the order of a set, or after an accepted edit.
- **A value with no pickle becomes a placeholder** that fails on use. Most loops leave a closed file or an expired view in some variable, so failing at once would refuse sound programs.
- **What cannot be restored fails the rollback, and not the save.** A calm job gets a warning and its result.
- **Beyond 256 MiB, finished loops keep no large array.** Otherwise a solver with scratch, called from a plain `for`, would fill the memory, where it used to run.

## Attributes with `_`

At first they were left out, like variables with `_`. A tester then got wrong results with status 0 from `self._t += 1`, and from SciPy's `ode`, `Sobol` and frozen distributions.
On an attribute, `_` means private far more often than it means cache. So they are saved. But 0.3.0 had promised that a cache or a scratch array of such a name is left alone,
so the next version tried to let two things that cannot be saved pass.

| case | options | first choice |
|---|---|---|
| a value with no pickle | A placeholder fails a lazy `self._lu`. Keeping the earlier value leaves stale factors beside a restored `self._dt`. Dropping all of the object's private attributes loses `self._t` in silence. | It stays empty if it was empty, and is a placeholder otherwise. |
| a large array, beyond 256 MiB | Failing breaks `self._scratch`. Leaving it out loses `self._depth`. Keeping only the last copy gives stale cells to the code between loops. | Left out with a warning, unless the loop changes other private attributes. |

Both choices were guesses, and each was wrong in both directions. `self._callback = lambda ...`, set once, was lost in silence, and so was a large `self._depth`. Yet a cache with its key in
`self._dt` failed, and so did scratch beside a counter. A cache and a result look alike, so only the program can tell them apart. Now there is one rule: what cannot be restored fails by name,
and a class lists its caches in `__unsaved__`. That breaks 0.3.0's promise for caches with no pickle, at the cost of one line. The list is also applied when a save is opened, so a job that has failed
for want of it can be resumed.

SciPy's `vode` and `lsoda` keep half their state in Fortran's common blocks, and went on from a mixture with status 0. Refusing any change to such a solver would fail the usual use, which starts it
anew in each superstep. So its flag `initialized` becomes a placeholder: starting anew overwrites that, and going on reads it.

## Modules that a loop imports

All of the program's modules are now roots of a survey, which settles one that a function has imported before the loop. For one that the loop imports, no survey shows where it began.
Copying its variables would part them from the defaults and closures that hold the same objects, and would miss its classes. A hook in the import system could take that survey, but
would have to wrap every loader. So the way back in imports it again, assigns its mere values, and compares a digest of every object in it. A difference fails the job by name.

## Scratch of a function

A solver with 8 MiB of local scratch, called 40 times from a plain `for`, passed the 256 MiB and could not resume. That its function has returned proves nothing, as the code after the loop
runs again and may read the array. Three facts do: no path in the bytecode from the loop's end loads its variables, its count of references showed no other holder when the loop opened,
and nothing else in the record leads to it. The variables get placeholders, so a read through the frame fails by name.

## Wrong guesses

- A survey held the variables of a generator that wraps a loop, and so the loop's iterator. `break` then no longer dropped it. Surveys now leave out what wraps a loop.
- The state of `random.Random` was asked for only when the object's own bytes had changed. `gauss` keeps its second value in an attribute, so a crash after an odd number of draws gave another number.
- Full and optional surveys first shared one allowance of time. A constant table of 64 MiB used it up, and a plain counter in a loop with a late inner loop was then refused. Each now has its own.
- A library's container, such as a `Dataset`, was restored from one pickle. That cut it off from a variable that held one of its arrays. Its arrays are now surveyed like any other.
- A plain `break` no longer runs again, and names with `_` are not saved. Together they would have lost `self._found = True; break`, which used to work. Such a `break` still runs again.

## What remains

- Variables with `_`, and what a library keeps in compiled code or in its globals, are lost in silence. That is the rule in the manual.
- A private attribute of a library's object that has no pickle is left for the library to make again.
- In a module that a loop imports, one compiled object that is replaced by another of its type goes unnoticed.
- Without the kernel's report of writes, a large read-only array that changes and changes back between two full surveys is not noticed. The program has then broken its own promise.
- A survey holds the objects that it has seen until the next. So a file that is dropped without `close()` within a superstep is flushed up to one superstep later.
