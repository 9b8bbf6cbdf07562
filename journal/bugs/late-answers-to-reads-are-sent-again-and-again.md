# Late answers to reads were sent again and again

**Found by** independent testing of the core, by a model.

**How it showed.** 40 workers read the same 64,000 bytes in each superstep, over a link of 20 Mbit/s. The owner sent about ten times what they needed, and two supersteps ended in 25 s. Such jobs also had sound machines evicted.

**Cause.** A read was repeated after 50 to 200 ms, unless its answer was for the bulk lane and bytes were arriving. Smaller answers that were only queued were asked for again, which made the queue longer.

**Fix.** The same patience covers every answer that is large enough for its bytes to be noticed, which is over 16 KiB. The job then ended 14 supersteps. [Smaller ones](congested-link-evicts-a-sound-machine.md) are still repeated.

**Cost.** Such a read of a machine that has just crashed may turn to its partner 0.6 s later.

**Test.** `ReadsOfASilentMachine.AreNotRepeatedWhileTheirAnswersMayBeArriving`.
