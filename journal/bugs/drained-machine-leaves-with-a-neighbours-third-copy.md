# A drained machine left with a third copy of the job save

**Found by** the simulator, at seed 200940775.

**How it showed.** Its successor never wrote the neighbouring pod's seat, and the pod said that it was `protected`.

**Cause.** By reading, the successor went by an old view of that pod, in which the copy was another member's duty. Only a new job save checked that all members
go by the same views.

**Fix.** A release and `protected` check that too.

**Cost.** A drain may wait a moment longer.

**Test.** `Root.KeepsADrainedMachineWhileAMemberGoesByAnOldViewOfANeighbour`.
