# Kept lines on shared storage are left out, as no agent takes their folder

**Found by** independent testing of the launchers, by a model.

**How it showed.** 108 lines stayed in a folder that every host saw, and the resume called them out of reach.

**Cause.** Only the relay that claimed a folder passed on its lines.

**Fix.** A relay also copies the kept lines of the job's folders that its run has not taken.

**Cost.** Such lines travel once from each host, and again at each resume. The mark drops the repeats.

**Test.** `test_lines_in_a_shared_folder_that_no_agent_takes_are_printed` in `tests/launch/test_kept_lines.py`.
