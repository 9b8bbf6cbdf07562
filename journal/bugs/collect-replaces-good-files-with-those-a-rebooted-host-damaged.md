# Whole results were replaced by files that a power cut had emptied

**Found by** independent testing of `--collect`, by a model.

**How it showed.** A host lost power and came back as a spare. Ten of 30 collected frames became empty, with status 0.

**Cause.** A baseline was taken once for each launch, so the damage counted as an unheard write of the job's.

**Fix.** A relay that finds its agent gone, or starts a successor, enters every unheard change to an entered file as a loss. It does so only if no other agent can have been watching the folder.

**Cost.** A file that the lost agent changed or removed in its last two seconds, before any version had arrived, makes its host owe it unless a replay writes it again.

**Test.** `test_files_that_a_power_cut_has_emptied_replace_no_copy` in `tests/launch/test_returning_hosts.py`.

**Rejected.** A lock that agents hold in the folder, as the sign of a watcher: on NFS it would keep a program from removing its own folder. A whole new baseline: it would disown a tool's new files.
