# The new build cannot read cd084d8's status files, so it denies the job and refuses a resume on fewer nodes

**Found by** independent testing, by a model.

**How it showed.** The trigger: cd084d8 halts on 6 Slurm nodes with a shared `--dir`. The new build resumes with
`--accept-changed-program` on 3 nodes. Expected, and what came: a resume, as when one build does both. Got status 2, "parts of the
job save at superstep 24 are on none of these disks ... or pass --start-over" (or the advice `--without-majority`). `polder
status` says "no job has run in DIR". Seen once by hand: on a live `--local` job of cd084d8, the new `polder status` says
"starting: superstep 0", and the new `polder stop` had not stopped it after 10 s.

**Cause.** By reading: `AgentReport` and `Ending` have new fields, and `parse_report` (agent/output/report.cpp:62) takes a report
of another version for none. `machines_of_saved_job` (cli/remote/fleet.cpp) then gives 0, so only 3 of the 6 disks get an agent.

**Fix.** The number of machines comes from the disks' records. That alone did not help, since the disks of `cd084d8` have no
owner, and so were nobody's to count. A folder that was used without an owner now counts for any job, after that job's own, and
gets its owner when a run starts from it. A job that is refused there leaves it as it was. `status` and `stop` say that the job is
another version's, and how to stop or resume it.

Left: if the launcher cannot see the disks, the first resume after an upgrade starts the usual number of agents. A job that had
more needs `--machines`.

**Cost.** None.

**Test.** `test_disks_with_no_owner_go_to_the_job_that_runs_from_them` in `tests/launch/test_other_fleets.py`.
