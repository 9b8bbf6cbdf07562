# A change in the `-wal` file of a database among the arguments went unseen

**Found by** a review of the check of inputs, by a model.

**How it showed.** Another program committed to the database, and the job read the new rows with status 0.

**Cause.** Only the `-wal` file of a declared database was looked at, and had to be empty. That rule would have failed a job that
writes its results to a database.

**Fix.** The digest of that file is a record like any other. A write to it counts as a write to its database.

**Cost.** None.

**Test.** `test_a_change_in_the_write_ahead_log_of_a_database_is_refused[argument]` in `tests/faults/test_switched_files.py`.
