# A full disk made the resume print lines again

**Found by** independent testing of disks, by a model.

**How it showed.** `--dir` filled up, the job halted, and the resume printed 117 lines a second time, with status 0.

**Cause.** The mark of what is printed is in the record, which is replaced through a new file, and so needs a free block.

**Fix.** An agent holds room for one record in `record.room`. As it exits, it writes its last record into that file and renames it.
Deleting a reserve to make room was weighed: whatever fills the disk would take that room too.

**Cost.** 8 KiB while an agent runs. A file system that copies on write may still refuse.

**Test.** `test_a_full_disk_has_room_for_the_last_record` in `tests/faults/test_halts.py`. `test_a_full_disk_halts_and_loses_nothing` no longer allows repeated lines.
