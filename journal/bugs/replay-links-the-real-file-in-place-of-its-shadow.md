# A replay linked the real file in place of its shadow

**Found by** independent testing of programs that write files, by a model.

**How it showed.** Three kept versions all became the newest, with status 0. No release has it.

**Cause.** The agent did not hear of `link`.

**Fix.** It does, and a copy stands for a link to or from a shadow.

**Cost.** A link costs a note.

**Test.** The habit `keeps_versions_by_links`, in `tests/faults/test_file_habits.py`.
