# A resume from the archive or a moved folder emptied a filled file

**Found by** independent testing of programs that write files, by a model.

**How it showed.** Under `--local`, with `--dir` lost or moved, the way back truncated the file.

**Cause.** The notes lay in `--dir`, with names relative to it.

**Fix.** With `--archive` they lie beside the files. Otherwise their names are relative to the working directory, and hold under both its old and its new path.

**Cost.** None.

**Test.** `test_through_a_resume_without_the_old_folder` in `tests/faults/test_file_habits.py`.
