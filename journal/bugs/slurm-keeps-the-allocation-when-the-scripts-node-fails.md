# When the node that runs the batch script fails, the job finishes unseen and its lines are lost

**Found by** independent testing, by a model.

**How it showed.** The trigger: the manual's script (`--no-kill`, also `--requeue`) on 4 nodes with a shared `--dir`. The first
node, which runs the script, loses power. Expected, and what came: a requeue that resumes, and 600 lines. Slurm 22.05.8 kept the
allocation RUNNING on the other three nodes. The agents ran to the end, and 60 s later it was still RUNNING, idle. The output
stops at line 38. After `scancel`, the same script says "already finished" and exits with 0, and the lines are then in no file.

**Cause.** By reading: the manual's claim does not hold for this Slurm, so the launcher is gone for good while its steps live. The
loss itself has the cause of `same-command-after-outage-wipes-kept-lines`: lines count as printed after 10 s, and the next relay
truncates `output` (cli/remote/relay.cpp, `start_afresh`), also for a finished job.

**Fix.** The next start prints the kept lines. The job runs on without its script, as it does without any launcher. When it has
ended, a relay that hears nothing asks Slurm whether the script's node is still in the allocation, and if not, requeues the job.
Requeueing at once was the other choice, but it would send a healthy job back into the queue. Slurm 22.05.8 empties the output
file of a requeued job unless it has `--open-mode=append`, so any other job is cancelled, and so is one that was asked to stop.
That next start had also said "the job starts anew" before "already finished", and no longer does.

A relay that had heard of its launcher in the job's last 3 s exited at once. It now stays until its stand-in has answered its last message
(`test_an_allocation_that_loses_its_script_at_the_jobs_end_ends_too`).

Left: the node may fail between the last answer and the end of the script. `--signal=B:` reaches nobody once the script is gone.

**Cost.** None.

**Test.** `test_an_allocation_that_has_lost_its_script_ends_with_the_job` in `tests/launch/test_slurm.py`, and
`test_a_job_that_finished_unseen_is_not_said_to_start_anew` in `tests/launch/test_other_fleets.py`.
