# A resume never collects the files that the halted run left on a host

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** One host's ssh is down for the last 3 s before a halt (or the launcher is lost), and the resume comes over 30 s later. An
ordinary fault. Expected: 300 frames. Got 257, status 75 and then 0, and no word of it. The other 43 lie on the host.

**Cause,** at `cd084d8`: src/cli/remote/collect.cpp:42 and :76: only files newer than this run's start count as due.
src/cli/remote/launcher.cpp:184 checks nothing after a halt (read).

**Fix.** A host keeps a ledger of receipts for the whole job, and whatever is not in it is due. It begins as a listing of the folder, taken
before the first agent starts, so no clock decides what belongs to the job. A host that the resume does not use is not visited.

**Cost.** One listing at the start.

**Test.** `test_the_same_command_fetches_what_could_not_be_written` in `tests/launch/test_delivery.py`, which has a finished job and not a
halted one.
