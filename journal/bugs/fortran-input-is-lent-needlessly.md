# An input that is opened as Fortran does is lent needlessly

**Found by** independent testing of recent fixes, by a model.

**How it showed.** An edit in place goes unnoticed if the process has opened 256 other files so without writing to them, or runs any command while the
input is open. 0.4.0 noticed no such edit at all.

**Cause.** The preloaded library lists 256 unwritten files, and keeps closed ones listed. A child is lent all open files, even those that close at its
`exec`.

**Fix.** Once the list is full, the library tells of the first write through any descriptor that can read and write. A child is lent only what stays open at its `exec`, or is given to it by `dup2`.

**Cost.** After 256 such files, an `fstat` for each write. A static command that overwrites an argument which Fortran holds open and unwritten now [fails the job](unheard-write-to-an-opened-argument-fails-the-job.md).

**Test.** `test_an_edit_is_noticed_whatever_else_the_program_does` in `tests/faults/test_outputs_and_feeds.py`.
