# The second try of a hung superstep runs on the machine where it hung

**Found by** independent testing of the core, by a model.

**How it showed.** With no spare, a superstep that stuck on one machine's dead mount held the job for ever.

**Cause.** A machine's exclusion could end during the replay, and it got the same seat back. A pod of two machines restarted the worker in place. Either counted as the second try, which has no limit.

**Fix.** Such a machine is kept out until the pod has saved beyond the place. A pod that cannot do without it gives that seat to its other machine.

**Cost.** A pod without spares stays short of a machine for that long.

**Test.** Two tests of the second try in `tests/faults/test_slow_and_hung.py`, and `SickMachine.GivesUpTheSeatThatHungIfItsPodCannotDoWithoutIt`.

**Considered.** Halting at a second hang on one machine would end every sound job whose long superstep meets a pod of two.
