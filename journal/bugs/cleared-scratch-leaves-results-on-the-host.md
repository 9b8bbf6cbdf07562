# A host whose scratch folder was cleared never sends the results that it kept

**Open.** It no longer passes with status 0.

**Found by** reading the code, by a model.

**How it shows.** A host has files that the launcher lacks, and loses its ledger. The status is 1 and the message names the host and the folder, but the same
command does not fetch them. They must be copied by hand. Before there were rosters, the status was 0 if `--dir` was lost too.

**Cause.** A blank ledger takes all that is there for what the host had before the job came.

**Not done.** Taking all that is younger than the job would collect other jobs' files. And nothing tells this host from a new one of the same name, whose
round would then pass for all that the old one owed.

**Test.** `test_a_host_that_has_lost_its_list_of_files_sends_them` in `tests/launch/test_lost_launcher.py`, expected to fail, and the one before it for the status.
