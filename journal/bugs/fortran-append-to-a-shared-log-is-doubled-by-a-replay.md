# A replay doubled a Fortran program's lines in a shared log

**Found by** independent testing of programs that write files, by a model.

**How it showed.** Lines of finished supersteps came twice.

**Cause.** gfortran appends by a seek, so the opening looked like an edit.

**Fix.** A shared file that has grown with every edit counts as appended to.

**Cost.** None.

**Test.** The habit `appends_by_a_seek`, in `tests/faults/test_file_habits.py`.
