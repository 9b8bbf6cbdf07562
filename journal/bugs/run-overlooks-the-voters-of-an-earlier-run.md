# A resumed run dropped voters that could still resume the job

**Found by** a review, and then by the simulator with seed 10004311.

**How it showed.** After a resume, two of the three old voters' disks were with a member and a spare. A cut took both. The others
went on and saved, and afterwards each side could resume alone.

**Cause.** The root took every voter of an earlier run for present, since the plan had counted it. It did the same with a voter that
was leaving, and never asked what a spare had recorded.

**Fix.** The plan says at which address each earlier voter's disk is. A voter without a seat, spare or former member, tells the root
what it has recorded. It counts as present while it is in touch, and toward dropping the former list only once it has recorded the
change. A drained spare stays while it votes.

**Cost.** A run that resumed on a bare majority halts if it loses one of those disks before it is `protected`. The note that most
voters are lost comes a second later.

**Test.** `EarlierVoters` in `tests/protocol/voters_test.cpp`.
