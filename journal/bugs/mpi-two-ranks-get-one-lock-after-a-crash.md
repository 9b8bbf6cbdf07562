# After a crash, two ranks that raced for one `mkdir` were both told that they had won

**Found by** a reading of the code, by a model.

**How it showed.** A program counted two winners, with status 0.

**Cause.** A change in doubt took `EEXIST` for its own earlier success.

**Fix.** Under the notebook's lock, `Batch::is_won_by_another` looks for another rank's receipt. The first version failed in CI, where the crash can catch the winner before its receipt too: a replay
finds the folder there and notes no attempt. So a batch's first attempt now counts, and a rank that never saw the name free has lost.

**Test.** `test_one_rank_gets_a_lock_although_the_loser_crashes` in `tests/mpi/test_mpi_ordeals.py`, also with a winner that is held until the crash.
