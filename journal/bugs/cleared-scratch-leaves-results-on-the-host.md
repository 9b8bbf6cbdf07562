# A host whose scratch folder was cleared never sends the results that it kept

**Found by** reading the code, by a model.

**How it showed.** A host has files that the launcher lacks, and loses its ledger. The status is 1 and the message names the host and the folder, but the same
command does not fetch them. They must be copied by hand. Before there were rosters, the status was 0 if `--dir` was lost too.

**Cause.** A blank ledger takes all that is there for what the host had before the job came.

**Not done.** Taking all that is younger than the job would collect other jobs' files. And nothing tells this host from a new one of the same name, whose
round would then pass for all that the old one owed.

**Tried, and taken back.** A relay outlived its agent, and if the launcher was gone by then, left a copy of the ledger in the collected folder, with the time of the end.
A host with no ledger went on from that copy. All files then arrived, and none that was written later, after a stop or a finish and with the whole scratch folder cleared. But:

- A resume with no `--collect` does not know that folder, and leaves the copy out of date. With the scratch folder cleared after that, the old copy answered for the
  host: status 0, with 25 files missing. That is worse than a host that is named. The copy would have to be held against the job's latest run on that host, which was noted only in the folder that is lost.
- If the relay dies with the host, there is no copy, and the status is still 1. One that is made earlier has no end, so it would take in what other jobs wrote since.

**Since 0.4.0** ([results by position](../results-by-position.md)). The host's manifest lies in the collected folder, and the agent keeps it with or without a relay. A resume with no `--collect` is a run
of its own, for which the old manifest does not answer.

**Test.** `test_a_host_whose_scratch_folder_was_cleared_sends_its_files` in `tests/launch/test_lost_launcher.py`.
