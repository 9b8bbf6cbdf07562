# A calm forecast evicted sound machines after writing its files

**Found by** independent testing of the forecast, by a model.

**How it showed.** After 35,000 exchanges on nine machines with no job save, the first printed line evicted up to seven machines, and most runs did not finish.

**Cause.** That of [one-line-after-many-observed-values-evicts-sound-machines](one-line-after-many-observed-values-evicts-sound-machines.md). A stencil observes two values in each leg.

**Fix.** As there.

**Cost.** As there. The reproducer now ends 5 s after its files are written, with no eviction.

**Test.** As there.
