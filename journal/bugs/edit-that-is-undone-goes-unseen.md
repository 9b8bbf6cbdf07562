# An edit of a large input that is undone between two checks goes unseen

**Open** for mappings, for `fgets`, `fscanf` and the like, and for MPI programs. Fixed for `read`, `pread` and `fread`.

**Found by** reading the code, by a model.

**How it showed.** A worker reads the edited byte, and the job ends with status 0. So it can if the file is beyond the newest 512, and is deleted after the edit.

**Cause.** All that is left is another time stamp, as after a `touch`, or nothing.

**Fix.** The preloaded library looks at the file's time of change around each of those reads. If it has moved, the agent compares the bytes before the read returns. `pread` then reads again.
For the other two an edit still passes if it begins after the call does, and is undone before the agent has read that far.

inotify does not serve: `touch -m`, and a feed that writes the same bytes again, raise the same event as an edit, and must not end a forecast. A load through a mapping makes no call.

**Cost.** One or two `fstat` for each such read of a file. After a touch, a read waits until the agent has read the whole file.

**Test.** `test_an_edit_that_is_undone_at_once_is_noticed` in `tests/faults/test_updated_inputs.py`. Its case of a mapping is expected to fail.
