# A run's lines are left out in silence if the launcher never saw it begin

**Found by** independent testing of the launchers, by a model.

**How it showed.** Lines 0 to 85 were never printed, with status 0.

**Cause.** A run with no mark counted as all printed.

**Fix.** The disks' records tell from which byte a run kept its lines. Without a mark, lines are due from there.

**Cost.** One more entry in the record.

**Test.** `test_missing_lines_are_named` in `tests/launch/test_kept_lines.py`.

**Wrong guess.** Taking all of such a run's lines for due would have failed every job whose `--dir` was lost.

**What failed.** The case "after an upgrade" of `test_kept_lines_are_printed_wherever_the_job_goes_on` then ended with status 1: lines without `output-offsets` are numbered anew. Such a disk no longer tells that byte.
