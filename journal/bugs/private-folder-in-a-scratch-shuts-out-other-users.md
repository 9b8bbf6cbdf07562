# One job of a user with umask 077 shuts all other users out of a --scratch (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: --scratch has mode 1777. Ann logs in with umask 077, and her job finishes. Bob starts his, with
his own --dir. Expected, and what came: It runs, as it does after a job with umask 022. Got status 2: "filesystem error: directory
iterator cannot open directory: Permission denied [scratch/disk0]".

**Cause.** By reading: `try_take` (src/cli/remote/disk_claim.cpp) calls `is_free_for_a_machine`, whose `is_unused`
(src/agent/disk/folder.cpp) throws for a folder that it may not list.

**Fix.** None yet. An idea: Pass over a folder that belongs to another user.

**Cost.** None.

**Test.** None yet.
