# After one user's job with --collect, no other user can collect with that --scratch

**Found by** independent testing, by a model.

**How it showed.** The trigger: --scratch is a folder of mode 1777. Ann's job with --collect has finished. Bob starts his, with
his own --dir and results. Expected, and what came: It runs, as it does if Ann did not collect. Got status 2: "cannot use
scratch/collected/a/... as --dir: Permission denied".

**Cause.** By reading: src/cli/remote/file_sender.cpp:44 puts all ledgers under `collected/HOST`, which stays, and belongs to the
first user.

**Fix.** Each user has a folder `collected-UID` of their own.

**Cost.** None.

**Test.** `AnotherUserCanCollectWithTheSameScratch` in `tests/launch/collect_test.cpp`.
