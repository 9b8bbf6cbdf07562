# A hung disk and two losses take most voters (open)

**Found by** the simulator, with seed 9550, once it drew hung disks.

**How it showed.** One machine's disk hung. Another crashed and was replaced. A second later the first was cut off, and the job
halted: "most of the job's voters were lost". The schedule was within the promise. No save is lost, but the resume may need
`--without-majority`.

**Cause.** By reading: the voters follow a replacement only once every seated machine has recorded the change, so the hung disk
froze them. The pod counted as whole again all the same.

**Fix.** None yet, and none was tried. A pod should not read as `protected` until the voters have followed its view, or the voters
should change once most have recorded it.

**Cost.** None.

**Test.** `tests/faults/test_open_schedules.py`, expected to fail. `.ci/run` leaves that one seed to it.
