# A resume took an older save when three hosts were 8 s late

**Found by** independent testing of the core, by a model.

**How it showed.** Spares still had a whole save of superstep 116. The resume took that after 3 s, although every record
named 300.

**Cause.** The planner refused only if no save at all was whole.

**Fix.** It never goes behind a job save that a record names. It waits for the cut-off time, or 3 s under `--local`, and
then names the seats that are missing. `--accept-older-save` goes back, and the records note that, so that it is asked
only once. A disk that comes after the plan, with a later save, refuses to join.

**Cost.** A resume that lacks disks is refused after 60 s, not 3.

**Test.** `WaitsForTheJobSaveAndGoesBackOnlyWhenAsked` in `tests/protocol/planner_test.cpp`, and the simulator's late
hosts and old disks.
