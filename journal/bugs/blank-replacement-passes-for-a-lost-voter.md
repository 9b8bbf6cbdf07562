# A blank replacement passed for the voter that had its address

**Found by** the simulator, with seed 20032441 of `2276035`: "two sides could both resume".

**How it showed.** The voters were m0, m1 and m2. m2 crashed, and m5 came up at its address with a blank disk. m1's disk hung, and m1
was evicted. The root dropped the former voters, said `protected`, and saved up to superstep 7. The disks of m1 and m2 still had the first
list, and were a majority of it. Had m2's old disk turned up again, those two would have started the job from 0 while the others resumed it from 7.

**Cause.** `VoterWatch::lacks` knew a voter that had returned under a new id only by its address. It took any machine there for the voter,
whatever disk it had. A resume counts votes by `DiskRecord::ids`, which the root never learned.

**Fix.** A machine whose record has a voter's id is that voter's *heir*. It says so in the job's decisions, which reach any root from any pod or
spare, and which drop an heir with its voter. The plan names the first heirs. The addresses are gone.

**Tried before.** Not counting a seated machine by its address: m5 was among the spares too. Counting no returned voter at all would halt sound jobs.

**Cost.** A run that loses most of its voters' disks at once now halts even if blank hosts take their addresses. Up to 16 bytes for each heir in a heartbeat,
until the voters have changed.

**Test.** `DoesNotTakeABlankReplacementForTheVoterThatHadItsAddress` in `tests/protocol/voters_test.cpp`, and
`TellsTheRootWhoseVotesItsDiskCasts` in `tests/protocol/machine_test.cpp`.
