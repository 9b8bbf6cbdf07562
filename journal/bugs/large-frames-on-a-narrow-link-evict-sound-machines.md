# Large frames on a narrow link evicted sound machines

**Found by** independent testing of the core, by a model.

**How it showed.** Six machines on links of 20 Mbit/s each sent 1.6 MB to every other in each superstep. Six sound machines were evicted in 25 s, and no superstep ended.

**Cause.** A pod's messages of up to 2 MB share the step lane with reports and orders. Only a whole letter counted as a sign of life, and one such frame took longer than `--dead-after`.

**Fix.** The bytes of a large frame count too, in either lane. The same job then ran with no eviction. A lane of its own for signs of life would add a connection to every pair of machines.
[Links that lose packets under load](congested-link-evicts-a-sound-machine.md) can still be silent for too long.

**Cost.** A machine that freezes is found only once what it had sent has arrived.

**Test.** `InALargeFleet.NobodyIsAccusedWhileItsLargeFramesAreArriving`.
