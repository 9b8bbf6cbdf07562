# One job of a user with umask 077 shuts all other users out of a --scratch

**Found by** independent testing, by a model.

**How it showed.** The trigger: --scratch has mode 1777. Ann logs in with umask 077, and her job finishes. Bob starts his, with
his own --dir. Expected, and what came: It runs, as it does after a job with umask 022. Got status 2: "filesystem error: directory
iterator cannot open directory: Permission denied [scratch/disk0]".

**Cause.** By reading: `try_take` (src/cli/remote/disk_claim.cpp) calls `is_free_for_a_machine`, whose `is_unused`
(src/agent/disk/folder.cpp) throws for a folder that it may not list.

**Fix.** A folder is passed over if it, or its lock, is another user's and closed to this one. The owner alone does not tell,
since some file systems give all files to one user.

**Cost.** None.

**Test.** `OfOtherUsersArePassedOver` in `tests/launch/disk_claim_test.cpp`.
