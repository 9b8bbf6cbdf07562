# A write that the agent does not hear of fails the job

**Open** for a child that is not heard. Fixed for hard links.

**Found by** independent testing of recent fixes, by a model.

**How it showed.** A program opens an argument to read and write. A child without the job's environment then writes to it, or the program does by
another hard link. The job fails with "out has changed". It ran on 0.4.0.

**Cause.** The opening no longer ends the checks, and such a write looks like somebody else's.

**Fix.** A write by another name of the same file now counts. For the child there is none: to lend every such file to every child would let edits of real inputs pass. Remove the old result before the job starts.

**Cost.** None.

**Test.** `test_the_job_may_overwrite_an_old_result` in `tests/faults/test_outputs_and_feeds.py`, where the child is an expected failure.
