# A program that always crashes, but not after the same round, is retried without limit

**Found by** independent testing of the core, by a model.

**How it showed.** A crash 1 s after each start had come 28 times in 30 s, on one machine or in a pod of two.

**Cause.** A machine that the pod could not do without was judged only by the crashes at one exact place.

**Fix.** The fifth crash on such a machine with no save between fails the job, wherever they were.

**Cost.** None.

**Test.** `SickMachine.FailsTheJobIfItsWorkersDieAnywhereWithNoSaveBetween`.

A program that still reaches new saves between its crashes goes on, and finishes.
