# `polder check` and `polder drill` say "the same" of results behind a linked folder, which they never compared

**Found by** independent testing, by a model.

**How it showed.** The trigger: `--result out`, where the program links out/frames to a larger disk, and writes a random number
there. Expected, and what came: Status 1, as with a plain folder. Got "The result is the same" and status 0 from both.

**Cause.** By reading: src/cli/drill/trial.cpp:34 does not follow links to folders. `move_into` removes only the link, so the next
run also finds the earlier files.

**Fix.** They list a result as `--collect` does. What lies behind a link is not removed, since it may be the user's, so a file there that
only one of two runs wrote counts as a difference.

**Cost.** A program that appends to a file behind a link is said to differ.

**Test.** `test_check_compares_results_behind_a_link` in `tests/faults/test_drill_and_check.py`.
