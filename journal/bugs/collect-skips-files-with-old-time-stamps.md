# `--collect` skips a file that the program wrote with an older time stamp

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** `shutil.copy2`, `cp -p`, tar, or a move of an earlier file into the folder. No fault. A file server whose clock is 30 s
behind would hide every file. Expected: settings.txt, and best = 'try 0'. Got no settings.txt and the stale best = 'try 2', with status 0.

**Cause,** at `cd084d8`: src/cli/remote/collect.cpp:76 skips what is older than the run; :124 keeps the earlier copy because its time stamp
is later, though both came from one host (read).

**Fix.** A host keeps a ledger of receipts for the whole job, and whatever is not in it is due. It begins as a listing of the folder, taken
before the first agent starts, so no clock decides what belongs to the job. A version is told by change time, size and inode.

**Cost.** A copy bears the time of the last change on its host. A file that is moved within the folder is sent again, so a flood run can
bring its `previous_forecast/` along.

**Test.** `test_results_of_every_kind_arrive_as_they_are` in `tests/launch/test_delivery.py`.
