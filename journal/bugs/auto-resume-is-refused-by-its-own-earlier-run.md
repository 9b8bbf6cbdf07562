# After an outage of ssh, the automatic resume is refused by the run that it should have ended

**Found by** independent testing of the launchers, by a model.

**How it showed.** The launcher exited with 2, and the job ran on unwatched.

**Cause.** The kill reached no silent host, and the next order did not name the run that it replaced.

**Fix.** An order names its launcher's earlier runs, and a relay ends their agents on its host.

**Cost.** None.

**Test.** `test_an_automatic_resume_outlasts_an_outage_and_ends_its_own_run` in `tests/launch/test_endings.py`.

**What failed.** That test first asked for each line once, and one came twice in CI. By reading, the printer was ended before the other hosts, and a successor printed its last line again. That is the known repeat at a printer's death, so the test allows it.
