# A removed result came back in an early version

**Found by** independent testing of [the fix for restored results](copied-results-folder-keeps-a-stale-file.md), by a model. That fix had caused it.

**How it showed.** A file was rewritten on a second host after a drain, and removed after the finish. With that host down, the same command fetched the first
host's version, with status 0.

**Cause.** Any host fills a gap with what it has. Of an absent host the launcher knew only the newest file, which was another.

**Fix.** Hosts tell the launcher each version that has a receipt, and `--dir` keeps the latest of each name, with its host. If the folder has an older one at the
finish, that host is named, and the status is 1. So it is for a missing file of an absent host, if the job had already finished. After a run, the program may have deleted it.

**Cost.** One more kind of message. A log in `--dir` grows with each file that is sent, and is cut to one entry for each name at each start and finish. It is not synced.
The early version is still fetched, until the host is back.

**Test.** `test_a_removed_result_is_owed_by_the_host_with_its_last_version` in `tests/launch/test_lost_launcher.py`.
