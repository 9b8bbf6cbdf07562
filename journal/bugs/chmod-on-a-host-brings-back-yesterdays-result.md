# A chmod on the hosts lets yesterday's file replace today's result

**Found by** independent testing, by a model.

**How it showed.** The trigger: Yesterday's job wrote results/peak.csv on host a, and today's writes it on b. Today's program ends
with `chmod -R g+w results` on every rank. No fault. A chgrp or a hard link would change ctime too (not run). Expected, and what
came: Today's file. Got yesterday's, with status 0.

**Cause.** By reading: ctime serves both as the sign of a change and as the time of writing (src/cli/remote/file_sender.cpp:140,
collect.cpp:107).

**Fix.** The ledger keeps, for each name, when it came to have its bytes. A change of ctime alone makes the relay compare digests, and keeps
that time. A file from before the job stays foreign. The exception is one that `cp -p` may have written again, which shows only in its
access time or in a birth after its mtime: it is sent with the time of the run's start, so it loses to all that the run has written.

**Cost.** A file is read again after a chmod. A needless chmod of an old file whose times were set by hand, or that was also read, gets it
collected where no newer one is.

**Test.** `test_a_chmod_does_not_make_an_old_file_the_newest` in `tests/launch/test_collect.py`; `AChmodMakesNoFileNewer` and the three
after it in `tests/launch/collect_test.cpp`.
