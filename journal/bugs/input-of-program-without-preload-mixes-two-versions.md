# Without the preloaded library, an input could change unnoticed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A worker read its `job.input` again after an edit, and the job finished with a mixed result.

**Cause.** Such inputs were compared only when they were declared.

**Fix.** They are compared twice a second, and before a line, a save or the finish counts. A change that is undone
between two looks is missed.

**Cost.** Such a job fails on an edit even if it would never have read the file again.

**Test.** The case "no preload" of `test_a_change_while_the_job_runs` in `tests/faults/test_switched_files.py`.
