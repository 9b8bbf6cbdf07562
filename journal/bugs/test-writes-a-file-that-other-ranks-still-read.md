# A test wrote a file that other ranks were still reading

**Found by** a full run of the tests.

**How it showed.** `test_an_argument_that_the_job_writes_is_read_as_it_is` failed once with "log has changed, or differs between machines".

**Cause.** By reading: rank 0 overwrote the file with no boundary after the other ranks' reads. A rank that starts late then reads another
version than its mate, and the refusal is right.

**Fix.** That test and its sibling wait for all ranks before the write. What they assert is the same.

**Cost.** None.

**Test.** Those two, in `tests/faults/test_versions.py` and `test_switched_files.py`.
