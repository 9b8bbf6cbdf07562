# An input that is opened as Fortran does is lent needlessly

**Open.**

**Found by** independent testing of recent fixes, by a model.

**How it showed.** An edit in place goes unnoticed if the process has opened 256 other files so without writing to them, or runs any command while the
input is open. 0.4.0 noticed no such edit at all.

**Cause.** The preloaded library lists 256 unwritten files, and keeps closed ones listed. A child is lent all open files, even those that close at its
`exec`.

**Fix.** None yet. Open inputs with `action='read'`, or pass them to `job.input`.

**Cost.** None.

**Test.** `test_an_edit_is_noticed_whatever_else_the_program_does` in `tests/faults/test_outputs_and_feeds.py`, where it is an expected failure.
