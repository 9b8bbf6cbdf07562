# The record of a failed upgrade voids the save that `b48aecc` made afterwards

**Open.** No data is lost.

**Found by** independent testing of [the fix for failed upgrades](refused-upgrade-locks-the-first-release-out.md), by a model.

**How it shows.** An upgrade fails, and `b48aecc` goes on with one disk away. The next upgrade refuses its newer save, until that disk is left out.

**Cause.** Files of format 1 name no run, so they pass for earlier than the failed run, [which had gone on without them](resume-returns-to-a-halts-save-that-a-later-run-replaced.md).

**What failed.** Never voiding them [gave a wrong answer](first-releases-save-contradicts-the-upgraded-run.md), and was undone. Giving them the run of the record
beside them does not tell the two cases apart, since both sides can have the same number. The record would have to prove that the upgrade printed nothing.

**Test.** `test_a_failed_upgrade_leaves_the_later_save_of_format_1` in `tests/saves/test_whose_save.py`, expected to fail.
