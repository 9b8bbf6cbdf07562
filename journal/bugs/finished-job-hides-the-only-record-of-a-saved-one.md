# A finished job's disk hid the only record of a saved job

**Found by** the simulator, at seed 200149587.

**How it showed.** A new job began at once, a moment before the disk with job save 5 came.

**Cause.** The only record here was a spare's, with no save. Another command's finished job outranked it by its majority, so nothing made the planner wait.

**Fix.** The command's own unfinished job ranks above that.

**Cost.** None.

**Test.** `Planner.DemandsAMajorityOnOneRecordBesideTheDisksOfAFinishedJob`.

That left a second way, which the same seed took once the simulator drew lent hosts. The finished job named ours as retired, at an earlier run, and a record with no save was dropped on that word alone.
Another command's word now holds only for the runs that it saw.
