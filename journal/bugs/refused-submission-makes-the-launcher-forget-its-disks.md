# After one refused submission, the right command no longer resumes on fewer nodes (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: a job with a shared `--dir` halts on 8 nodes. A submission on 3 nodes is refused, here for a wrong
argument (a forgotten `--accept-changed-program` takes the same path, by reading). The right command is then submitted on 3 nodes.
Expected, and what came: "starting 8 machines ... on 3 hosts" and a resume, as without the refused submission. Got 3 machines and
status 2: "parts of the job save at superstep 24 are on none of these disks. Start the machines that hold them, or pass
--start-over", or the advice `--without-majority`. All 8 disks are in `--dir`.

**Cause.** By reading: `machines_of_saved_job` (cli/remote/fleet.cpp) reads the number of machines from the stand-ins' status
files. `take_over` (cli/launch/run.cpp) removes those at each start, and a refused run writes none with seats.

**Fix.** None yet. An idea: keep the saved job's number of machines in a durable file of `--dir`, replaced only by a run that has
a job save.

**Cost.** None.

**Test.** None yet.
