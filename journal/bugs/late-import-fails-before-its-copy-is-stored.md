# A late import fails the job before its copy is stored

**State:** fixed.

A link to a release was switched while a job ran. Two machines then imported a module for the first time, a moment apart, and the job failed with "current/late.py has changed".

**Cause.** The first machine takes such a module from the release that the job began with. The store has its record a moment before its copy. A machine that asked in between compared the record only with what the name leads to now. The failed run's ledgers showed both entries, and the hint of the first machine.

**Fix.** That machine looks in the first release too (`Checker::has_version`).

**Test.** `InputChecker.ServesALateModuleOfTheFirstReleaseBeforeItsCopyIsStored`.
