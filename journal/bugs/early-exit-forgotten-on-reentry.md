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

## Many exits in one superstep

A plain `for` that calls a solver for each time step puts all its exits into one journal, and no memory holds a tile for each. At
first, exits beyond 128 MiB lost their views with a warning. So 25 returns of a cell gave a wrong result after a crash. Solvers
within a loop that was itself left early had no bound at all. And each dropped view searched the whole journal, so a recovery
after 70,000 calls took 25 s.

What a `return` takes with it is any function of its views, so they are kept or the program is refused. But C++ cannot tell that
`return` from the `break` of the manual's solver, which `cd084d8` ran any number of times. The line is now drawn at `wait()`, which
ends the superstep (`src/worker/loops/exit_budget.hpp`).

- An exit with a view open is always kept whole. Beyond a further 512 MiB the job fails, in any shape and without a crash.
- An exit after `wait()` drops the views and large reads before it. If it then does not leave as at first, the job fails. That
  used to pass for a `break`.
- Python sees in the bytecode whether an exit uses a variable from before a `wait()`, or may have stored something before
  one, and keeps it whole if so. Independent testing found that the first version saw only the last `wait()`, and no stores
  (`test_what_an_exit_stores_outlasts_many_calls`).
- Bytecode does not tell what a called function stores into the program's own array from a kernel's work on a view, so that was lost.
  Beyond the bound, Python now copies the arrays, lists and dictionaries that the body can reach as the loop opens (`python/polder/containers.py`).
  If one has changed that the rest of the program can reach too, the exit is kept. If none has, a reprise on other cells has its stores taken back.
  That costs about 1 ms and those copies for each such call. An array inside a library's object, such as a data frame, is not seen.
  (`test_what_a_function_stores_into_an_array_outlasts_many_calls`)

Three other ways were weighed. To refuse every exit beyond the bound would fail the manual's solver in a plain `for`. To run the
way back in twice, on different cells, and compare memory fails on dead values, as [comparing frames](local-variable-of-a-loop-is-lost-silently.md)
did. To fill dropped views with NaN would hide in comparisons, and fail programs that check their cells.

**Cost.** Up to 512 MiB more for each worker, in each copy of a save. A C or C++ program that leaves that many loops with a view
open, even by `break`, is refused, and needs an outer loop of supersteps. So is a Python solver that sets attributes before its `wait()`.

**Test.** `Exit.Many*`, `Exit.TooMany*` and `Exit.OneThatGoesBy*`, `test_a_return_goes_by_its_view_after_many_exits`, and
`test_a_solver_is_called_many_times_from_a_plain_loop`.

**Left open by 0.3.0.** In C and C++, beyond the bound, a variable that carries cells past `wait()` and out of the loop is
[lost](local-variable-of-a-loop-is-lost-silently.md) like any other that outlives its superstep. `polder check` has no 128 MiB
to spend, so it finds that after five calls (`test_check_finds_cells_that_a_variable_carries_past_wait`).
Neither the right answer nor a refusal can be had. Such a program and the manual's solver make the same calls with the same cells.
The first may need any cell of any exit, and the second must run without end in bounded memory, as it did under `cd084d8`.
A reprise also still writes through a mapping that is
older than it, and in a child process.

**Closed in 0.4.0.** [No view is dropped any more](../kept-variables.md#exits-never-drop-a-view): beyond the bound the job fails, and `end_loop()` is the way to call a solver without end.
`Exit.ManyReturnWhatTheyHadSeen` and `Exit.TooManyAreRefusedWithoutACrash` test it.
