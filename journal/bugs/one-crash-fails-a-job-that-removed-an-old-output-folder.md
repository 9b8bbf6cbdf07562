# One crash failed a job that had removed an old folder

**Found by** independent testing of programs that write files, by a model.

**How it showed.** `FileNotFoundError` in the replay. No release has it.

**Cause.** The folder went to a shadow, and the pod's files in it did not.

**Fix.** All that is in a folder is diverted if other pods have written there, and this pod has since removed or renamed it.

**Cost.** None.

**Test.** The habit `removes_an_old_folder`, in `tests/faults/test_file_habits.py`.
