# A host that crashed or was drained in a finished job refuses every later job on that --scratch

**Found by** independent testing, by a model.

**How it showed.** The trigger: Host d crashes during Monday's job (or is drained). The job finishes.
Tuesday's has a new --dir and the same --scratch. Expected, and what came: Tuesday runs. Got status 2: "disk0 holds the save of a
halted job ... Give that --dir to resume it". Monday's command is then refused too, with "parts of the job save at superstep 5
(seat 0) are on none of these disks", because the refused start has erased the finished records on a, b and c. Tuesday stays
refused.

**Cause.** By reading: src/cli/remote/disk_claim.cpp:102 judges by one host's record, which never learnt of the finish. :110
erases the proof on the other hosts before the new job has started.

**Fix.** A host cannot tell a halted job from one whose end it missed, so it no longer judges: it passes over the folder, and
takes another. The refusal was there for a renamed `--dir`, which the launcher now finds out by itself: it notes `--dir` and
`--scratch` beside the number of machines, and refuses a saved job whose disks would go by another owner. Refusing only if the
other `--dir` is gone was the first idea, but users delete the folders of finished jobs.

**Cost.** The save stays on the host that missed the end, until its `--dir` runs there again or the folder is deleted.

**Test.** `test_a_host_that_missed_a_finish_takes_the_next_job` and `test_a_save_is_not_passed_over_when_its_dir_is_renamed` in
`tests/launch/test_other_fleets.py`.
