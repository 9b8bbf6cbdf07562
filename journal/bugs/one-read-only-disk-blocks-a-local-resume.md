# One read-only machine's folder blocked a local resume

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** The resume ended with status 2.

**Cause.** The launcher locked every machine's folder, and started an agent on each.

**Fix.** It names such a folder and leaves it out. Status passes over the earlier run's report there.

**Cost.** That folder's copies are not used.

**Test.** `test_a_resume_leaves_out_a_read_only_disk` in `tests/saves/test_halted_saves.py`.
