# Lines that were kept for a lost launcher were not printed by a resume elsewhere

**Found by** independent testing of backup, restore and upgrade, by a model.

**How it showed.** The job went on from its archive on other hosts, or on one host with a shared `--dir`. It ended with 0, and without those lines.

**Cause.** They count as printed in every record, but lay only in one disk's `output`, which only a relay on that disk read.

**Fix.** An agent also writes them to the archive before they count. A launcher takes them from there, and a local one from the disks in `--dir`
(`src/cli/remote/late_lines.cpp`). They carry their run and place, so the copies come once.

**Cost.** With no launcher in reach, one more synced write to the archive for each batch of lines.

**With no archive,** a host that kept a run's last lines could still stay away unnoticed, as only later lines showed a gap. The same held within one run.
Now every disk's record has how many bytes its run has printed, and a finish tells all machines the sum. A relay passes that on when it takes a disk, and when
its agent ends. The launcher holds it like a line of no length, so the gap shows, and the status is 1. If `--dir` is lost too, nothing knows what was printed.

**Test.** `test_kept_lines_are_printed_wherever_the_job_goes_on`, `test_kept_lines_that_are_away_with_their_host_fail_the_run` and
`test_last_lines_that_are_lost_with_the_root_fail_the_run` in `tests/launch/test_delivery.py`.
