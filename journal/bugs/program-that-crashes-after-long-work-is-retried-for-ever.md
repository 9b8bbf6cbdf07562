# A program that crashed after long work was retried for ever

**Found by** independent testing of the core, by a model.

**How it showed.** Ten crashes at one place on four machines, with a rollback for a hang between any two.

**Cause.** The crash erased the hang's second try, and the next hang erased the crash's witness.

**Fix.** [A list of casualties](two-slow-ranks-are-ended-in-turn-for-ever.md). Two more mistakes of the same rule went with it. Two agents of one host were two witnesses, and now a failure domain is one. Two crashes of one machine at one place failed the job if they were over five minutes apart, and now move the seat.

**Cost.** A program that crashes after over five minutes of work fails at its third crash, not its second.

**Test.** tests/faults/test_slow_and_hung.py: `test_a_program_that_crashes_after_long_work_fails`, and the `SickMachine` tests.

To keep every death until the base has passed it would be wrong. A sick machine's workers die again at the save, so two machines that fall sick between two saves would fail the job. A death, kill or hang further on therefore clears those at earlier places. At first only a death did, and two machines that fell sick after a kill each failed a job that 0.4.0 would have gone on with.
