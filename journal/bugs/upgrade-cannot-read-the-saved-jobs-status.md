# The new build cannot read cd084d8's status files, so it denies the job and refuses a resume on fewer nodes (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: cd084d8 halts on 6 Slurm nodes with a shared `--dir`. The new build resumes with
`--accept-changed-program` on 3 nodes. Expected, and what came: a resume, as when one build does both. Got status 2, "parts of the
job save at superstep 24 are on none of these disks ... or pass --start-over" (or the advice `--without-majority`). `polder
status` says "no job has run in DIR". Seen once by hand: on a live `--local` job of cd084d8, the new `polder status` says
"starting: superstep 0", and the new `polder stop` had not stopped it after 10 s.

**Cause.** By reading: `AgentReport` and `Ending` have new fields, and `parse_report` (agent/output/report.cpp:62) takes a report
of another version for none. `machines_of_saved_job` (cli/remote/fleet.cpp) then gives 0, so only 3 of the 6 disks get an agent.

**Fix.** None yet. An idea: take the number of machines from the disks' `record`, which is a stable format (see
`refused-submission-makes-the-launcher-forget-its-disks`). Let `status` and `stop` say that the job is another version's.

**Cost.** None.

**Test.** None yet.
