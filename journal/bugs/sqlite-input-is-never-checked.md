# A declared SQLite database was never checked

**Found by** reading the code, in independent testing by a model.

**How it showed.** A database of `job.input` was edited, and the job finished with a mixed result.

**Cause.** SQLite opens every database to read and write, which marked it as the job's own output.

**Fix.** A declared input that is opened so, without being emptied or appended to, is held to its digest. A database
that is only named in the arguments still counts as output, and changes that are still in its `-wal` file are not seen
unless its folder is declared.

**Cost.** Such a file gets no copy, so a change fails the job. So does a job's own change to a declared input, which
used to fail it only at the next restart.

**Test.** The case "SQLite" of `test_a_change_while_the_job_runs` in `tests/faults/test_switched_files.py`.
