# Two sick machines ended the job, with spares idle

**Found by** independent testing of the core, by a model.

**How it showed.** Workers died after the same round on two machines of a pod, and the job failed with status 1. Two bad disks in a pod, with no job save between, halted it.

**Cause.** A second witness was enough to take a symptom for the job's own. But two machines may well fall sick together, and both then die at the pod's start.

**Fix.** The second witness gives up its seats at once, and a third machine decides. If the pod cannot do without the second, that still ends the job.
Our first version let any further death decide, which may be that of the first machine, still in its seat.

No rule tells any number of sick machines from a program's bug, short of trying every spare. Three that fall sick at one place still end the job, and it keeps its save.

**Cost.** A bug in the program, or a save that fits no disk, costs one more rollback before the job ends. A program that outgrows memory costs three more.

**Test.** `test_it_takes_three_machines_to_blame_a_crash_on_the_job` and `test_two_bad_disks_in_a_pod_give_way_to_spares` in `tests/faults/test_sick_machines.py`, and `SickMachine.LeavesTheVerdictToAThirdMachine`.
