# Lines that were kept for a lost launcher were not printed by a resume elsewhere

**Found by** independent testing of backup, restore and upgrade, by a model.

**How it showed.** The job went on from its archive on other hosts, or on one host with a shared `--dir`. It ended with 0, and without those lines.

**Cause.** They count as printed in every record, but lay only in one disk's `output`, which only a relay on that disk read.

**Fix.** An agent also writes them to the archive before they count. A launcher takes them from there, and a local one from the disks in `--dir`
(`src/cli/remote/late_lines.cpp`). They carry their run and place, so the copies come once.

**Cost.** With no launcher in reach, one more synced write to the archive for each batch of lines.

**Left.** With no archive, if the host that kept a run's last lines stays away from the resume, nothing tells that they are missing.

**Test.** `test_kept_lines_are_printed_wherever_the_job_goes_on` in `tests/launch/test_delivery.py`.
