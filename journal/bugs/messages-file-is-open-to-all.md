# Over ssh, all users could read what the workers wrote to standard error

**Found by** reading the code, by a model.

**How it showed.** `messages` in an agent's folder had mode 0644, where `output` and the saves have 0600.

**Cause.** It was opened like the file of events.

**Fix.** It gets mode 0600, also if an earlier run made it.

**Cost.** None.

**Test.** `KeepWhatAProgramWritesPrivate` in `tests/launch/disk_claim_test.cpp`.
