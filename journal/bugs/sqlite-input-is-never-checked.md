# A declared SQLite database was never checked

**Found by** reading the code, in independent testing by a model.

**How it showed.** A database of `job.input` was edited, and the job finished with a mixed result.

**Cause.** SQLite opens every database to read and write, which marked it as the job's own output.

**Fix.** A declared input that is opened so, without being emptied or appended to, is held to its digest. So is a
database in the arguments or in an input folder, until the job's first `pwrite` to it makes it output. Looking for a
journal file instead would have refused a job that writes with `journal_mode = off`. A declared database is refused while
its `-wal` file holds anything. That of a database which is not itself declared is not looked at.

**Cost.** Such a file cannot be served from a copy, so a change fails the job. A database that a feed updates, and the
job observes, must not be named in the arguments, like any other live file.

**Test.** The "SQLite" cases of `test_a_change_while_the_job_runs`, and the two tests with "database" in their names, in
`tests/faults/test_switched_files.py`.
