# An input that was replaced just before `freopen`, or before an opening to update it, passed for the old one

**Found by** independent testing of [the fix for inputs that are slow to check](input-that-is-slow-to-check-changes-unseen.md), by a model. `cd084d8` has it too.

**How it showed.** A worker was paused between its agent's answer and its opening, and a new version was renamed over the input. The job finished with 200 for 100.
NumPy's `memmap` opens a file to update it by default.

**Cause.** Only `open` and `fopen` for reading made sure that they had got the file that was checked.

**Fix.** Every opening that may read does so, through `open_checked`.

**Cost.** Two more system calls for each such opening.

**Test.** `test_an_input_that_is_replaced_after_the_answer_is_checked_again` in `tests/faults/test_opening_inputs.py`.
