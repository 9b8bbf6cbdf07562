# An edit of a large input that is undone between two checks goes unseen

**Open.**

**Found by** reading the code, by a model.

**How it showed.** A worker reads the edited byte, and the job ends with status 0. So it can if the file is beyond the newest 512, and is deleted after the edit.

**Cause.** All that is left is another time stamp, as after a `touch`, or nothing.

**Fix.** None. inotify would tell of a `write` on this host, but also when a feed writes the same bytes again, which must not end a forecast. Only a check of each read would tell them apart.

**Cost.** None.

**Test.** `test_an_edit_that_is_undone_at_once_is_noticed` in `tests/faults/test_updated_inputs.py`, which is expected to fail.
