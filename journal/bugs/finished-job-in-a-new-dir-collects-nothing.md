# A job that had finished without its launcher was never collected to a new machine

**Found by** independent testing of launches over ssh, by a model.

**How it showed.** The launcher was lost with its folders, and the job finished on its hosts. The same command said "already finished", with status 0. In a
new `--dir` with `--archive` it brought no file. Under the old name it brought only those that the first launcher never got.

**Cause.** The former `--dir` was looked up only for an archive with a save. And receipts were taken back only once a report had named the job, which none
does if nothing runs.

**Fix.** The archive names each former `--dir` of a finished job too. Every host tells the launcher which job it had last. If the run finds its job finished,
the hosts that had the latest of those check their copies: see copied-results-folder-keeps-a-stale-file.md.

**Also.** A launcher that was lost in the middle of a file left its `.draft-*` there for good, so the existing test of lost folders failed now and then.
The next run removes the drafts that belong to the marker of its own or a former `--dir`.

**Cost.** None on a step's path.

**Test.** `test_a_job_that_finished_unseen_is_collected_to_a_new_machine` in `tests/launch/test_lost_launcher.py`, seen to fail without the fix, and
`WhatALostLauncherLeftIsRemoved` in `tests/launch/collect_test.cpp`.
