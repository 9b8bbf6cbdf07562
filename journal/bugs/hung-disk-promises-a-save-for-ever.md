# A machine whose disk hung went on promising a file of the save

**Found by** the simulator, at seed 1300002783.

**How it showed.** A resume stood still, with no halt.

**Cause.** The only holder of a file answered each request with the word that it was reading, also after its disk was found to hang. A real agent would have ended that by its exit, a cut-off time later.

**Fix.** It gives no such word once its disk has failed, so the job halts.

**Cost.** None.

**Test.** `ThirdCopies.AreNotPromisedFromADiskThatHangs`.
