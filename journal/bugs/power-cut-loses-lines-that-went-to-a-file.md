# A power cut lost lines that had gone to a file

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** `polder run >> out` lost 102 of 200 lines, and the resume exited with 0.

**Cause.** Lines counted once they were written, and saves and records were synced on that word.

**Fix.** Standard output is synced before its lines count, if it is a file. So are `unread-output`, and the `output` of an agent
that has no launcher. One sync serves all lines that came meanwhile.

**Cost.** A job save waits for that sync.

**Test.** `test_lines_in_a_file_survive_a_power_cut` in `tests/faults/test_power_cuts.py`.
