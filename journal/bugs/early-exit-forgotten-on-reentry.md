# A `return` from a loop was forgotten after a rollback

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** A solver that had returned `True` returned `False` after one crash. A `return` from two loops took 450
steps for 50.

**Cause.** A finished loop yielded nothing on the way back in, so the program fell out of its end, however it had left.

**Fix.** The superstep that left a loop goes into the outer journal, and is yielded once more on the way back in, with its
values handed back and no effects. The code calls that a reprise (`src/worker/loops/loop_stack.hpp`). A save at that very
boundary holds the record too. To skip that save was the first idea, but lines and planned moves are ordered for one
superstep.

The hard part is views, since nobody knows beforehand which superstep will leave. The first fix copied tiles of up to 256 KiB,
and gave larger ones the values of the save. That left a `return` that goes by a large view forgotten, and it was a regression:
C and C++ cannot tell `break` from `return`, so sound programs ran a superstep again on wrong values. Now size does not matter.

- A viewed tile keeps an undo log (`src/worker/arrays/undo_log.hpp`). A swap of its two buffers leaves the old values behind,
  so only `update`, halos and puts are copied. If the superstep leaves, the log yields a *sight*: a snapshot that shares its
  pages with the saves. A stencil copies a field only when `own()` is about to change it (`src/stencil/likeness.hpp`).
- Reads after a view are kept like those before it. Repeated reads of a state are counted.
- With the right values, a reprise would still put an old file in place of one that a later loop wrote. So its writes to files
  that exist go to shadows in memory (`src/worker/loops/file_guard.hpp`). That replaces the rule that took a superstep with an
  open file for a `break`.

Two ideas were weighed and dropped. To take no save while such an exit is open would leave a job unprotected for good once it
has left a loop in `main`. To tell `break` from `return` by the address that `~Loop` returns to depends on the optimizer, and
would lose `found = true; break;`.

**Cost.** Each `update` view copies its boxes once in a superstep, so one of a whole tile takes the memory of a second buffer.
So does a view after `wait()` of an array that the superstep has written. A superstep with a view and a `wait()` makes its box
reads beyond 1 MiB twice. An exit copies what it has viewed, unless a save has it, and saves hold that until the outer
superstep ends. A recovery runs one more superstep for each such exit. Saves of earlier releases have no such records, and
resume as they did.

**Test.** `tests/worker/exit_test.cpp`, `test_after_a_crash_the_result_is_right` in `tests/faults/test_semantics.py`,
`tests/languages/test_python_loops.py` and the random programs.

**Still open.** A plain `for` that calls a solver for each time step puts all its exits into one journal, and no memory holds a
tile for each. To refuse that would fail sound programs with no crash. So once the exits of one journal hold 128 MiB, three more
keep their views, and later ones show the values of the save, with a warning in the status. A `return` that goes by states is
still right then, but not one that goes by cells, and a check of the cells can fail
(`test_a_return_goes_by_its_view_after_many_exits`, an expected failure). A reprise also still writes through a mapping that is
older than it, and in a child process.
