# A spare that never heard of the voters lets a job begin twice

**Open.**

**Found by** the simulator, with seed 20044601: "two sides could both resume". Any change may shift a seed.

**How it shows.** A job names its voters, and all its machines crash before the first job save. A spare boots between the crashes. The
next run has the spare's disk and three blank ones. It starts from 0 under the same job id, and names voters of its own. If the first
disks turn up again, each set is a majority of its own list.

**Cause.** The spare's record names the job, but the root was gone before it could tell it of the voters. Any disks are a majority of
an empty list, so `resume` in `planner.cpp` takes over the job's id.

**What a fix needs.** Either the first plan names the voters, so that no record lacks them, or a start from records with neither voters
nor a save is a new job, as it is on blank disks. The second only tells the two apart: both could still run. Neither was tried.

**Test.** None but the seed.
