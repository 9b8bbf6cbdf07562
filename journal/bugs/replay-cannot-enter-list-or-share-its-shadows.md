# A replay could not list, enter, link or share its shadows

**Found by** independent testing of programs that write files, by a model.

**How it showed.** An empty index with status 0, or `FileNotFoundError`.

**Cause.** Shadows went by exact name.

**Fix.** `chdir`, `mkstemp`, `link` and `opendir` now see them, and any name in a shadow folder is diverted. A shadow that has replaced a file is copied beside the notes before the boundary, where pod-mates read it until a real change comes between. Their listings still lack it.

**Cost.** Those copies stay until the job finishes. After a rollback, the agent looks for one at each read.

**Test.** The habits `leaves_a_note_for_a_mate`, `leaves_versions_for_a_mate`, `works_in_a_folder_that_another_pod_renames` and `lists_what_another_pod_removes`, in `tests/faults/test_file_habits.py`.
