# `--collect` keeps the old content when a link or a renamed folder puts an earlier file under a name (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: One host, no fault. `best.csv` is a link to the best try so far, and `chosen/` is put in place by
a rename. Both end at a try that was written earlier than the one before. Expected, and what came: "try 0" in both, as on the
host. Got "try 2" in both, with status 0.

**Cause.** By reading: `written` is the file's own ctime (src/cli/remote/file_sender.cpp:140), which neither a new link nor a
folder's rename changes. collect.cpp:107 drops the copy as older, and gives a receipt.

**Fix.** None yet. An idea: A host's newer version of a name always beats its own older one: send max(time, the time at which this
name was last seen to be another file).

**Cost.** None.

**Test.** An expected failure in `tests/launch/test_open_bugs.py`.
