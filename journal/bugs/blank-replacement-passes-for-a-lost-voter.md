# A blank replacement passes for the voter that had its address

**Open.**

**Found by** the simulator, with seed 20032441: "two sides could both resume". Any change may shift a seed.

**How it shows.** The voters are m0, m1 and m2. m2 crashes, and m5 comes up at its address with a blank disk. m1's disk hangs, and m1
is evicted. The root drops the former voters, says `protected`, and saves up to superstep 7. The disks of m1 and m2 still have the first
list, and are a majority of it. If m2's old disk turns up again, those two start the job from 0 while the others resume it from 7.

**Cause.** `VoterWatch::lacks` knows a voter that has returned under a new id only by its address. It takes any machine there, seated or
spare, for the voter, whatever disk it has. The root never learns `DiskRecord::ids`, by which a resume counts votes.

**Tried.** Not counting a seated machine by its address. The seed still fails, since m5 is also in `Context::spares`. Counting no
address at all would take a voter that really has returned with its disk for lost, and halt jobs that are sound.

**What a fix needs.** A machine says which ids its disk votes under, as a spare and once seated in any pod. `lacks` goes by those, and
the addresses go, `Plan::voter_addresses` too.

**Test.** `DISABLED_DoesNotTakeABlankReplacementForTheVoterThatHadItsAddress` in `tests/protocol/voters_test.cpp` fails.
