# Writes vanished into a shadow after the open file was renamed

**Found by** independent testing of programs that write files, by a model.

**How it showed.** The file ended at the row of the fault, with status 0.

**Cause.** The worker opened the old name anew, and that failed in silence.

**Fix.** The agent follows the renames in its notes, and fails by name if they lead to several files.

**Cost.** None.

**Test.** The habit `holds_a_file_that_is_renamed`, in `tests/faults/test_file_habits.py`.
