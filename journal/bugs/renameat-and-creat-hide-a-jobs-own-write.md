# A job read the old copy of a file that it had written by `renameat` or `creat`

**Found by** reading the code, in independent testing by a model.

**How it showed.** It wrote an argument anew and read its earlier content back.

**Cause.** The preloaded library did not see these calls.

**Fix.** It sees them, and `renameat2`.

**Cost.** None.

**Test.** `test_an_argument_that_the_job_writes_in_other_ways_is_read_as_it_is` in
`tests/faults/test_switched_files.py`.
