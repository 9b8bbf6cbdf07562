# A full disk on the launching machine killed a healthy job

**Found by** independent testing of the launchers, by a model.

**How it showed.** Once `--dir` was full, all agents were killed after the cut-off time, and nothing named the disk.

**Cause.** Stand-ins ignored a report that could not be written, so the hosts seemed silent.

**Fix.** A stand-in overwrites its last report in place, and names the folder if that fails too. [Silent hosts are not killed](launcher-kills-a-healthy-job-when-ssh-comes-back.md). An assignment that cannot be written no longer ends the launcher of a running job.

**Cost.** On a full disk, a look at the status can miss a machine for an instant.

**Test.** `test_a_job_does_not_need_room_on_the_launchers_disk` in `tests/launch/test_endings.py`.
