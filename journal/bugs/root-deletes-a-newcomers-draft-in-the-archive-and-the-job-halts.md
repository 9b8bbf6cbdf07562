# One crash halted a job with an archive and slow syncs

**Found by** an independent record of requests under faults, by a model.

**How it showed.** With syncs of up to 0.7 s, six of six runs halted within 21 crashes: "cannot write to its disk: ... No such file or directory". 0.4.0 did too.

**Cause.** A replacement copies the counted job save to the archive again. Meanwhile the next one counted, and the root deleted all older names, drafts too. Any error of the archive halts the job.

**Fix.** A draft may vanish if the archive's record names a newer job save, or the job's finish.

**Cost.** None.

**Test.** `ArchiveTest.OnlyADraftOfAnOutdatedSaveMayVanish` in `tests/agent/archive_test.cpp`.
