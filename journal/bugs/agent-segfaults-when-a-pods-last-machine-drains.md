# An agent crashed when a pod's last machine drained

**Found by** the simulator, at seed 200022504 and eight others, and by independent testing by a model.

**Cause.** The draft of the next view gave the seats to the least loaded of no machines.

**Fix.** A seat that nobody can take stays, and counts for no domain when the drain is judged. So the drain waits for a spare, or becomes a stop.

**Test.** `NextView.LeavesALastMachineItsSeatsIfNobodyCanTakeThem`.
