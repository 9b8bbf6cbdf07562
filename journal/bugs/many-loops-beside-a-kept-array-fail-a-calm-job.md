# 700 loops that change a kept MiB fail a calm job

**Open.** No fix has been tried, and it has no expected failure.

**Found by** independent testing of the fixes to variables, by a model.

**How it showed.** The job failed, even with `--protect off`. Release 0.4.0 finishes it in 1.0 GB, or 2.6 GB with saves.

**Cause.** The fix for [a kept variable's growing memory](kept-variable-takes-more-memory-with-every-loop.md) set a limit of 640 MiB. It is met late, and also where no save is ever taken.
