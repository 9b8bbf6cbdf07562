# A job that went on in a new `--dir` never collected the files that were due

**Found by** independent testing of backup and restore, by a model.

**How it showed.** The launcher was lost with its `--dir`, and the job ran on and was stopped. The resume in a new `--dir` ended with status 0, and 48 of 90
result files lay only on the hosts. With `--archive` it was the same, or the status was 1 for ever if the old folder had been renamed.

**Cause.** A host's ledger of files is found by the job's `--dir`. The disks were handed to the new one, and the ledger was not. A blank ledger takes
all that is there for what the host had before the job came.

**Fix.** The launcher names the lost `--dir`, which the hosts' disks or the archive tell it, and each host starts from a copy of that ledger.

**Left.** If a host's scratch folder is cleared and its results stay, nothing tells them from older files. Taking all that is younger than the job
would collect other jobs' files from hosts that this one never ran on.

**Cost.** None on a step's or a save's path.

**Test.** `test_all_results_arrive_after_the_launchers_folders_were_lost` in `tests/launch/test_lost_launcher.py`, seen to fail without the fix.
