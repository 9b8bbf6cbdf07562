# A chmod on the hosts lets yesterday's file replace today's result (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: Yesterday's job wrote results/peak.csv on host a, and today's writes it on b. Today's program ends
with `chmod -R g+w results` on every rank. No fault. A chgrp or a hard link would change ctime too (not run). Expected, and what
came: Today's file. Got yesterday's, with status 0.

**Cause.** By reading: ctime serves both as the sign of a change and as the time of writing (src/cli/remote/file_sender.cpp:140,
collect.cpp:107).

**Fix.** None yet. An idea: Keep mtime in the stamp. If inode, size and mtime are as in the ledger (and the digest, where there is
one), the file keeps its earlier time, or stays "not the job's".

**Cost.** None.

**Test.** An expected failure in `tests/launch/test_open_bugs.py`.
