# With spares, a resume waited only 3 s for a halt's saves

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** Two hosts of a pod came 8 s late. The job resumed from 147, where the halt had named 163.

**Cause.** The planner waited for the missing only while there were too few machines.

**Fix.** It also waits while some seat has no file of the last halt, and a disk that had a seat is missing.

**Cost.** If those disks are gone for good, a resume by hand begins only after the cut-off time. An unattended one still waits 3 s.

**Test.** `Planner.WaitsForAHaltsSavesAlthoughSparesHaveCome`.
