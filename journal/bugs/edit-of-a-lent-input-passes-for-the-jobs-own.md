# An edit of an input that the job could write without notice passes for the job's own

**Open.**

**Found by** the work on [the fix](fortran-input-opened-in-the-default-way-is-unchecked.md), by a model.

**How it showed.** A program reads its argument after `fopen(name, "r+")`. The file is edited in place while the job runs, and the job ends with status 0 and a mixed total.

**Cause.** The C library writes a stream's bytes by no call that a preloaded library sees. The same holds for a child, a replay's stand-in, and a mapping. The kernel tells
an ordinary user nothing of who has written.

**Fix.** None for this case. A replaced file, an edit after a stop or the finish, and a `write` to a mapped file on the job's hosts are all noticed. To blame the user whenever no
worker of this machine has the file open would fail a job whose writer on another machine crashes before it has told.

**Cost.** None.

**Test.** `test_an_edit_of_a_file_that_a_stream_may_write_is_noticed` in `tests/faults/test_updated_inputs.py`, which is expected to fail.
