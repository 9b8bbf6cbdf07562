# `--collect` keeps the old content when a link or a renamed folder puts an earlier file under a name

**Found by** independent testing, by a model.

**How it showed.** The trigger: One host, no fault. `best.csv` is a link to the best try so far, and `chosen/` is put in place by
a rename. Both end at a try that was written earlier than the one before. Expected, and what came: "try 0" in both, as on the
host. Got "try 2" in both, with status 0.

**Cause.** By reading: `written` is the file's own ctime (src/cli/remote/file_sender.cpp:140), which neither a new link nor a
folder's rename changes. collect.cpp:107 drops the copy as older, and gives a receipt.

**Fix.** A version's time is at least that of the last listing that found something else under the name, that of the newest link on its way,
and just after the name's last version on this host.

**Cost.** Between two hosts, the rename of a folder is dated up to one round too early.

**Test.** `test_a_link_that_is_switched_to_an_older_file_is_collected` in `tests/launch/test_collect.py`, and
`AnOlderFileThatIsPutUnderANameWins` in `tests/launch/collect_test.cpp`.
