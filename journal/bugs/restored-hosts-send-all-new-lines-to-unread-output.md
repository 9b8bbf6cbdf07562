# After the hosts' disks are restored, all new lines go to `unread-output`

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A job over ssh was resumed with `--accept-older-save` from a backup of its hosts. Standard output got no line, and the status was 1.

**Cause.** The launcher's mark had the runs that the restore gave up, whose ids may be higher than the new run's. So every new line counted as late.

**Fix.** Runs with a higher id than the present one make no line late.

**Cost.** None.

**Test.** `test_a_resume_from_restored_hosts_prints_its_lines` in `tests/launch/test_kept_lines.py`.
