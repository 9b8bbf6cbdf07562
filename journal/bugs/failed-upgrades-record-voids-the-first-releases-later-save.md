# The record of a failed upgrade voids the save that `b48aecc` made afterwards

**Found by** independent testing of [the fix for failed upgrades](refused-upgrade-locks-the-first-release-out.md), by a model.

**How it shows.** An upgrade fails, and `b48aecc` goes on with one disk away. The next upgrade refuses its newer save, until that disk is left out.

**Cause.** Files of format 1 name no run, so they pass for earlier than the failed run, [which had gone on without them](resume-returns-to-a-halts-save-that-a-later-run-replaced.md).

**What failed.** Never voiding them [gave a wrong answer](first-releases-save-contradicts-the-upgraded-run.md), and was undone. Giving them the run of the record
beside them does not tell the two cases apart, since both sides can have the same number. The record would have to prove that the upgrade printed nothing.

**Fix, in 0.4.0.** A run's link says what was printed as it began, so its record does prove that. [A start that neither printed nor saved is no tip](../one-chain.md). See `OldRuns.GoOnPastAnUpgradeThatFailed` in `tests/agent/migration_test.cpp`.
