# After one refused submission, the right command no longer resumes on fewer nodes

**Found by** independent testing, by a model.

**How it showed.** The trigger: a job with a shared `--dir` halts on 8 nodes. A submission on 3 nodes is refused, here for a wrong
argument (a forgotten `--accept-changed-program` takes the same path, by reading). The right command is then submitted on 3 nodes.
Expected, and what came: "starting 8 machines ... on 3 hosts" and a resume, as without the refused submission. Got 3 machines and
status 2: "parts of the job save at superstep 24 are on none of these disks. Start the machines that hold them, or pass
--start-over", or the advice `--without-majority`. All 8 disks are in `--dir`.

**Cause.** By reading: `machines_of_saved_job` (cli/remote/fleet.cpp) reads the number of machines from the stand-ins' status
files. `take_over` (cli/launch/run.cpp) removes those at each start, and a refused run writes none with seats.

**Fix.** The number is kept in `.polder-machines` of `--dir`, which only a run that has started replaces. Without that file it
comes from the disks' records, where the launcher sees them.

**Cost.** One small synced file in a run.

**Test.** `test_a_refusal_does_not_make_the_launcher_forget_the_disks` in `tests/launch/test_other_fleets.py`.
