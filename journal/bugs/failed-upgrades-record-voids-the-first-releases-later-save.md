# The record of a failed upgrade voided the save that `b48aecc` made afterwards

**Found by** independent testing of [the fix for failed upgrades](refused-upgrade-locks-the-first-release-out.md), by a model.

**How it showed.** An upgrade failed, and `b48aecc` went on with one disk away. The next upgrade refused its newer save, and advised going back.

**Cause.** Files of format 1 name no run, so they passed for earlier than the failed run, [which had gone on without them](resume-returns-to-a-halts-save-that-a-later-run-replaced.md).

**Fix.** They are never void. That release wrote no saves at a halt.

**Cost.** None.

**Test.** `RunsElsewhere.LeaveTheSavesOfFormat1WhichNameNoRun`.
