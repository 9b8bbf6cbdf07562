# A `return` from a loop was forgotten after a rollback

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** A solver that had returned `True` returned `False` after one crash. A `return` from two loops took 450
steps for 50.

**Cause.** A finished loop yielded nothing on the way back in, so the program fell out of its end, however it had left.

**Fix.** The superstep that left a loop goes into the outer journal, and is yielded once more on the way back in, with its
values handed back and no effects. The code calls that a reprise (`src/worker/loops/loop_stack.hpp`). A save at that very
boundary holds the record too. To skip that save was the first idea, but lines and planned moves are ordered for one
superstep.

The hard part is views, since nobody knows beforehand which superstep will leave. A tile of up to 256 KiB is copied into the
journal before it changes. Larger ones would cost a copy in each step and double the saves for good, so their stand-ins have
the values of the save. The first design had only stand-ins. The random programs, which check every view and then `break`,
showed that this would fail right programs.

- Python reads from its bytecode whether a `break` goes on as if the loop had run out, and then needs no reprise.
- C and C++ cannot tell `break` from `return`. Where a superstep took a large view and opened or held a file for writing, a
  reprise would fill that file from other values, so it is taken for a `break`. In Python, such a `return` fails the job on
  the way back in.

**Cost.** A copy of each small tile in a superstep that calls `update` or `wait()`, and of up to 256 KiB of reads after a
view. Up to 16 MiB of such tiles in a save for each open loop. A recovery runs one more superstep for each loop that was left
early within the open ones, or outside all loops. Saves of earlier releases have no such records, and resume as they did.

**Test.** `tests/worker/exit_test.cpp`, `tests/languages/test_python_loops.py` and the random programs.

**Still open,** in a superstep that takes a large view. In C and C++, a `return` that goes by the view's cells, or that has a
file open for writing, is still forgotten (`tests/faults/test_semantics.py` has the expected failure). In all three
languages, a value that is computed from the view and returned can be another. One thing is new, and worse: C and C++ also
run that superstep again after a `break`, so a program that checks the exact values of a large view there, or divides by a
stencil's integer cells, now fails at a rollback.
