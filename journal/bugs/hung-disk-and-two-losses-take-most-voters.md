# A hung disk and two losses took most voters

**Found by** the simulator, with seed 9550, once it drew hung disks.

**How it showed.** One machine's disk hung. Another crashed and was replaced. A second later the first was cut off, and the job
halted: "most of the job's voters were lost". The pod had read as `protected`.

**Cause.** The voters follow a replacement only once every seated machine has recorded the change, so the hung disk froze them.
Nothing that decides `protected` looked at the voters.

**Fix.** The root says which view of each voting pod the voters have followed. A pod is `protected` only once all its members know
that of its view. Changing the voters once most have recorded it was weighed, and is unsafe here: the crashed disk and the hung one
both have the old list, and are a majority of it. So the halt was right, and the word was wrong.

**Cost.** On a cluster, `protected` comes two synced records and a few heartbeats after a replacement or a resume, if the copies were
quicker than that.

**Test.** `sim/check/voters.hpp`, in every schedule.
