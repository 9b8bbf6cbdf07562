# A late `--collect` does not fetch the files of hosts that were restored

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** After a run without `--collect`, each host's folder was restored with `cp -a`. A resume with `--collect` fetched none of the earlier files, and ended with status 1.

**Cause.** A file counted as the one that the run had left only with the same inode.

**Fix.** The same size and time of modification suffice. Its seal is broken all the same, so it races with another host's version of that name. A restore that rounds the times is still refused.

**Cost.** None.

**Test.** `test_a_result_that_is_restored_after_a_run_without_collect_arrives` in `tests/launch/test_deleted_results.py`.
