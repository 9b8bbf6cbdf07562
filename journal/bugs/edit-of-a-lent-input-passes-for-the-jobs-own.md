# An edit of an input that the job could write without notice passes for the job's own

**Found by** the work on [the fix](fortran-input-opened-in-the-default-way-is-unchecked.md), by a model.

**How it showed.** A program reads its argument after `fopen(name, "r+")`. The file is edited in place while the job runs, and the job ends with status 0 and a mixed total.

**Cause.** The C library writes a stream's bytes by no call that a preloaded library sees, so the file was lent: any change counted as the job's. The same holds for a child, a replay's stand-in, and a mapping.

**Fix.** The library stands in for the calls that put bytes into a stream, and tells the agent before the first. An opening no longer lends a file. Nor does a child that inherits it: the library in the child lists what that has inherited, and tells of its first write. A replay's shadow is watched in the same way, and a mapping that only reads is no loan.

**Cost.** One more jump in `fwrite`, `fprintf` and the like. A program that writes to such an argument by a bare system call, by io_uring, or through a static child that inherits it as anything but `stdout` or `stderr`, now fails as if somebody had edited it.

**Test.** `test_an_edit_of_a_file_that_a_stream_may_write_is_noticed` and the two after it in `tests/faults/test_updated_inputs.py`.
