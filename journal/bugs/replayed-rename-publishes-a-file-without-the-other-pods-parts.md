# A replayed rename published a file without the other pods' parts

**Found by** independent testing of programs that write files, by a model.

**How it showed.** The result had three parts of six, with status 0.

**Cause.** The judge asked only for another pod's later change. Here the pod's own rename had carried off earlier ones.

**Fix.** Such a file and its rename are diverted. If the rename lies in an unfinished superstep, or beyond the save of a resume, it is taken back and made again. We first took it back at the first change, which was too late for `rmtree`, as that had opened the folder by then.

**Cost.** The result is absent until the rename comes again.

**Test.** The habit `publishes_what_all_have_filled`, in `tests/faults/test_file_habits.py`.
