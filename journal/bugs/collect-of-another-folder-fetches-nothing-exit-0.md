# Results stayed on the hosts once `--collect` named another folder

**Found by** independent testing of `--collect`, by a model.

**How it showed.** After a mistyped folder was mended at a resume, 21 of 30 frames arrived, with status 0.

**Cause.** A run with `--collect` left no trace outside the folder that it collected, and runs were listed by folder.

**Fix.** Each agent also leaves its stay and the times of its visit in the scratch folder, and a launch that collects another folder enters them. [Every run is listed](late-collect-forgets-the-hosts-of-the-first-run-exit-0.md).

**Cost.** One more small write, with no sync, for each batch of notices. It is off the workers' path. Such files have no position.

**Test.** `test_a_resume_that_mends_the_folders_name_fetches_the_earlier_files` in `tests/launch/test_returning_hosts.py`.
