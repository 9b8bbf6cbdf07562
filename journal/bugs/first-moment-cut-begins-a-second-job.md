# A cut in a job's first moment let the same command begin a new job on the smaller side

**Found by** reading [an earlier fix](spare-without-voters-lends-a-job-its-id.md), by a model.

**How it showed.** A slow disk held up the confirmation of a job's three voters. One was cut off and started again, with two spares.
They began a new job, while the other two ran the first.

**Cause.** Until the voters are confirmed, a blank disk may be a voter's, as after a power cut. The planner assumed so of any disks, wherever they were.

**Fix.** Until they are confirmed, the voters' failure domains are recorded with them. Only a disk in a missing voter's domain stands in for that
voter. If that makes no majority, the command is refused as it is later, and names `--without-majority`.

**What failed.** Counting only disks with no record. Seed 50009649 had voters that came back as spares, and the same hosts were refused.

**Cost.** After a power cut in that moment, a start on other hosts that sees some of the old disks needs that flag.
So does a job of `b48aecc` that has no save and has lost half of its disks, as its records name no domains. The record has one more field, which may be missing.

**What cannot be fixed.** If no machine on the smaller side has recorded the plan, its disks are those of a first start, and nothing can tell the two apart. Nor can a
disk in a voter's own domain be told from that voter's.

**Test.** `tests/protocol/first_moment_test.cpp`, and `test_spares_begin_no_second_job_beside_a_voter_of_the_first_moment` in `tests/saves/test_one_run.py`.

**Fix, in 0.4.0.** Spares in the missing voters' own domains still began a second job. So the guess is gone: [any record demands most voters](../one-chain.md#the-first-moment).
The planner's test is now `FirstPlan.DemandsMostOfThemHoweverFewHaveRecordedIt`.
