# Before the first job save, spares beyond a cut began the job again

**Found by** independent testing of the core, by a model.

**How it showed.** They ran from 0 while the job went on at superstep 365.

**Cause.** A majority was asked for only if there was a save.

**Fix.** It is asked for whenever a record has voters.

**Cost.** An unsaved job whose voters are gone needs `--without-majority` or `--start-over`.

**Test.** `NeedsAMajorityForAJobSaveThatNoRecordNamesYet` in `tests/protocol/planner_test.cpp`, and
`sim/check/two_sides.cpp`, which covers unsaved jobs too.
