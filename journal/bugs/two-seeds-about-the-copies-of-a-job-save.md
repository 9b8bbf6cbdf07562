# Two seeds about the copies of a job save

**Open.** Both are read from traces only, and have no test but the seed. Any change may shift a seed.

**Found by** the simulator, in 60,000 fresh schedules.

**Seed 20035261,** "a resume was wrongly refused". All three seated machines write job save 18, and crash with their disks before it
is reported. The spares have recorded it. The resume refuses to go back to 17 without `--accept-older-save`, and deletes nothing. That
follows the rule that no resume goes behind a save that a record names. `CopyCheck::job_save_survives` asks only about the last
reported save, 17, so the check is probably what is wrong.

**Seed 20051535,** "m5 leaves with a copy of job save 13", within the promise. m0, m2 and m5 hold seat 0. m5 is drained, m1's disk
hangs, and m0 crashes. m1 and m9, which is in m0's domain, begin to write that part, and m5 leaves. If m1's write never ended, the part
is left in two domains where three are due. Why m5 was let go is not known.
