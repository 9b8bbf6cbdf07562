# The same command on a finished job reverted edited results

**Found by** independent testing of [the fix for restored results](copied-results-folder-keeps-a-stale-file.md), by a model. That fix had caused it.

**How it showed.** It said that nothing was run, and put the host's version over a collected file that the user had edited, or that a later job had written.
The edit went to a hidden file, where a second one overwrote it.

**Cause.** To mend a backup made by `cp -r`, any file that had been written on the launching machine lost to the host's.

**Fix.** That rule is undone, with its marks of shared folders. Of two files the later wins, as the manual says.

**Cost.** Such a backup stays stale.

**Test.** `test_the_same_command_leaves_edited_results_alone` in `tests/launch/test_lost_launcher.py`.
