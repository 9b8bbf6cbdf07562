# A host that crashed or was drained in a finished job refuses every later job on that --scratch (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: Host d crashes during Monday's job (or is drained). The job finishes.
Tuesday's has a new --dir and the same --scratch. Expected, and what came: Tuesday runs. Got status 2: "disk0 holds the save of a
halted job ... Give that --dir to resume it". Monday's command is then refused too, with "parts of the job save at superstep 5
(seat 0) are on none of these disks", because the refused start has erased the finished records on a, b and c. Tuesday stays
refused.

**Cause.** By reading: src/cli/remote/disk_claim.cpp:102 judges by one host's record, which never learnt of the finish. :110
erases the proof on the other hosts before the new job has started.

**Fix.** None yet. An idea: Refuse only if the other --dir is gone from the launching machine (that is the renamed case), and
otherwise take a new folder. Keep finished records until the new job runs.

**Cost.** None.

**Test.** An expected failure in `tests/launch/test_open_bugs.py`.
