# The simulator overlooked the record of a machine without ranks

**Found by** the simulator, with seed 40144309 of `178c577`: "reports a job save that some seat's record does not name". The check was wrong.

**How it showed.** The root crashed just after a job save had its three copies. Only machines without ranks recorded it. The resume rightly started from that save and named it.

**Cause.** A resume may name a job save that any record names. The check learnt of those only from records with seats.

**Fix.** It reads every record. So it now also requires three copies on disks before a spare's record names a save.

**Test.** The seed in `tests/faults/test_open_schedules.py`.
