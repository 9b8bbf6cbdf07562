# A drained voter is held by a pod that then stands still

It was a cost of [the fix for drained voters](drained-machine-leaves-beside-a-dead-disk.md), which stays: the old bug could take the last but one copy away.

**Found by** independent testing of that fix on real processes, by a model.

**How it shows.** A 2x3 job has no spare, and a slow disk keeps the voters from following. A machine of pod 1 is drained, to be started again once it has left, and a second one crashes.
The drained machine stays for the cut-off time, and the job halts with "down to one machine, and no spare came". Before that fix it left at once, came back as a spare, and the job finished.
Nothing is lost, and the same command resumes.

**Cause.** The pod had released the machine, which stayed only for its vote. The next view forgets that release, and a pod on one machine gives no other (`PodLeader::follow_recovery`).

**Fix.** The machine remembers its release. We had feared that it could then leave with the second copy of a pod on one machine. But a machine without a vote would have left at the release,
so this takes no copy that the pod could count on.

**Test.** `test_a_released_voter_leaves_although_its_pod_is_then_stranded` in `tests/faults/test_departures.py`.
