# A cut in a job's first moment let the same command begin a new job on the smaller side

**Found by** reading [an earlier fix](spare-without-voters-lends-a-job-its-id.md), by a model.

**How it showed.** In the planner: disks that knew the job's first voters, and were a minority of them, got the plan of a new job once spares made up the number.
The larger side may be running the job then. It was not shown on real processes, as the cut must fall between the plan and the voters' confirmation.

**Cause.** Until the voters are confirmed, a blank disk may be a voter's, as after a power cut. The planner assumed so of any disks, wherever they were.

**Fix.** Until they are confirmed, the voters' failure domains are recorded with them. Only a disk in a missing voter's domain, stands in for that
voter. If that makes no majority, the command is refused as it is later, and names `--without-majority`.

**What failed.** Counting only disks with no record. Seed 50009649 had voters that came back as spares, and the same hosts were refused.

**Cost.** After a power cut in that moment, a start on other hosts that sees some of the old disks needs that flag.

**What cannot be fixed.** If no machine on the smaller side has recorded the plan, its disks are those of a first start, and nothing can tell the two apart. Nor can a
disk in a voter's own domain be told from that voter's.

**Test.** `tests/protocol/first_moment_test.cpp`.
