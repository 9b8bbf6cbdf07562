# The record of a resume that failed at once outranked the real run after it

**Found by** independent testing of resumes on changing hosts, by a model.

**How it showed.** Two resumes on hosts B halted at once, since the archive was full. A run on hosts A then accepted a rebuilt program and saved.
Back on B, the old program resumed that save with no flag. With one program, lines came twice, or a job that observes was refused with the wrong advice.

**Cause.** A run is numbered after the records that it sees. B's numbers never reached the archive, so A's run used them again. The record with the highest
number then gave the fingerprint, the printed mark and the starts, while the job save and the files came from any run.

**Fix.** A record lists its last 64 `ancestors`, so a resume sees when records end different histories (`lifecycle/lineage.cpp`). If those cannot differ, the one
with the highest job save goes on. Otherwise it is the one that last changed the voters, which a run does only once its machines and its archive have
recorded it, and then the archive's. Files of another history are not used. Writing the archive's record first was rejected: it does not help
[after a restore](given-up-save-returns-after-a-restore.md), or without an archive.

**Cost.** One more name in the record, which earlier releases pass over. Their records list no ancestors, so between those the higher number still wins,
as it does after more than 64 failed tries in a row.

**Tests.** `test_resumes_that_never_reached_the_archive_outrank_no_later_run` in `tests/saves/test_whose_save.py`, and `TwoHistories` in `tests/protocol/planner_test.cpp`.
