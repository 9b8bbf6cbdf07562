# After a boundary, other machines still read the old copy of a file that the job had written

**Found by** independent testing of changed code and inputs, by a model.

**How it showed.** With pauses in the store, totals were short, with status 0. A new file in an input folder was missing for other
ranks.

**Cause.** An agent could hear of the write later than of the boundary.

**Fix.** It [asks the store](file-that-the-job-writes-fails-its-other-machines.md) before it shows a copy that differs from the
file, or hides a file.

**Cost.** One call of the store for each such file and machine.

**Test.** `test_a_new_file_in_an_input_folder_is_there_after_the_boundary` in `tests/faults/test_found_files.py`.
