# A database that was read only inside `observe` failed the job

**Found by** independent testing of recent fixes, by a model.

**How it showed.** A program called `sqlite3.connect` on its argument inside `observe`. A new row failed the job, on 0.4.0 too.

**Cause.** SQLite opens to read and write, and only other openings were exempt there.

**Fix.** That one is exempt too, unless the file is an input already.

**Cost.** None.

**Test.** `test_an_observed_database_may_change` in `tests/faults/test_outputs_and_feeds.py`.
