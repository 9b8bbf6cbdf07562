# A shared log got lines twice after a drain or a resume

**Open.** A resume still repeats the appends since its save: after a power cut, notes beyond the save do not tell which lines have reached the disk. The habit `logs_in_turn` shows it.

**Found by** independent testing of programs that write files, by a model.

**How it showed.** Doubled lines, with status 0.

**Cause.** The rule for shared appends held neither on the way back nor in a resume.

**Fix.** It now holds on the way back.

**Cost.** None.

**Test.** The habit `logs_outside_loops`, in `tests/faults/test_file_habits.py`.
