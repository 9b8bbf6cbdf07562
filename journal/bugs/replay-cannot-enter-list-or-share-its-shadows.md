# A replay could not list, enter, link or share its shadows

**Open.** Four cases of five are fixed. A pod-mate still cannot read a shadow, which lies on another machine's disk. That needs shadows beside the notes, and a look at the notes before each read. The habit `leaves_a_note_for_a_mate` shows it. The job fails, and a resume is right.

**Found by** independent testing of programs that write files, by a model.

**How it showed.** An empty index with status 0, or `FileNotFoundError`.

**Cause.** Shadows went by exact name.

**Fix.** `chdir`, `mkstemp`, `link` and `opendir` now see them, and any name in a shadow folder is diverted.

**Cost.** None.

**Test.** The habits `works_in_a_folder_that_another_pod_renames` and `lists_what_another_pod_removes`, in `tests/faults/test_file_habits.py`.
