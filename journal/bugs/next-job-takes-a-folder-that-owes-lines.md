# The next job on a `--scratch` took a folder whose lines were never printed

**Found by** reading the code, by a model.

**How it showed.** In a test of `claim_disk`, a finished job's folder went to another job while it held kept lines. They would go
to `unread-output`, or be printed by that job if its command was the same.

**Cause.** A folder was free as soon as its record said that the job had finished.

**Fix.** It is free once its kept lines have a receipt too.

**Cost.** None.

**Test.** `StayWithAFinishedJobUntilItsLinesArePrinted` in `tests/launch/disk_claim_test.cpp`.
