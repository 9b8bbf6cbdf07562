# With an archive, a finished job did not run again for a changed input

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The next day's forecast said "already finished", with status 0.

**Cause.** An agent said that an input had changed by clearing its record's fingerprint, and the archive's record then
took its place.

**Fix.** A volunteer names the jobs whose inputs have changed in a field of its own, and one such volunteer is enough.
The script had already stopped showing the bug through the new rules on whose save a disk holds.

**Cost.** None.

**Test.** `test_an_archive_knows_what_the_finished_job_had_read` in `tests/cli/test_finished.py`. The case
that keeps its disks fails at `cd084d8`.
