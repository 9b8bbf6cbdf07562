# A late `--collect` forgot the hosts of the first run

**Found by** independent testing of `--collect`, by a model.

**How it showed.** A job resumed from its archive on other hosts, with `--collect` added. It ended with 21 of 30 frames, and status 0.

**Cause.** Only runs with `--collect` were listed.

**Fix.** The launcher lists every run in `--dir` and the archive. The job ends with status 1, and the same command on the old hosts fetches the rest.

**Cost.** If the old hosts shared the launcher's folder and are gone, nothing can show that, and the user must create the waiver.

**Test.** `test_the_hosts_of_a_run_that_did_not_collect_owe_its_files` in `tests/launch/test_returning_hosts.py`.

**What failed.** A launch looked at the list in the name of the last run that had collected, and so marked a later run without `--collect` as given up. `test_a_tools_file_from_a_resume_without_collect_replaces_the_copy` caught that.
