# A slow read for the archive was taken for a hung disk

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** A resume with a new `--archive` halted, as one save file took 42 s to read.

**Cause.** The first limit for hung disks counted only writes as progress, also in a task that reads.

**Fix, cost and test.** Those of [hung-delete-or-read-of-a-save-is-never-noticed](hung-delete-or-read-of-a-save-is-never-noticed.md). No test has so slow a read.
