# A shared log got lines twice after a drain or a resume

**Found by** independent testing of programs that write files, by a model.

**How it showed.** Doubled lines, with status 0.

**Cause.** The rule for shared appends held neither on the way back, nor in a resume, nor in an interrupted superstep.

**Fix.** It holds in all three. The agent hears when an append is closed, and notes its number and the size that it left. A later execution leaves out the appends up to that one, unless any run has found the file shorter since.

**Left.** Lines and notes are synced only at saves. If a disk loses either after that, lines come twice, and none is lost. The same goes for a resume of appends by a seek.

**Cost.** One more question to the agent, and one more note, for each append.

**Test.** The habits `logs_outside_loops`, `logs_in_turn` and `logs_on_both_sides_of_the_fault`, and `test_a_resume_writes_the_lines_that_a_log_has_lost`, in `tests/faults/test_file_habits.py`.
