# A resume renamed a new draft to a restart file that had been deleted

**Found by** an independent record of requests under faults, by a model.

**How it showed.** A program that keeps its newest two restart files failed its resume with "No such file or directory", and left files with another superstep's bytes. 0.4.0 passed.

**Cause.** A note named the other end of a rename, but not its direction, and both were tried.

**Fix.** It has the direction.

**Cost.** One more name in the note of a rename.

**Test.** `test_no_draft_is_taken_for_a_removed_restart_file` in `tests/faults/test_resumed_files.py`. A first version played the race itself, and passed without the fix: Python's ranks all read the notes at their imports.
