# `polder check` and `polder drill` say "the same" of results behind a linked folder, which they never compared

**Found by** independent testing, by a model.

**How it showed.** The trigger: `--result out`, where the program links out/frames to a larger disk, and writes a random number
there. Expected, and what came: Status 1, as with a plain folder. Got "The result is the same" and status 0 from both.

**Cause.** By reading: src/cli/drill/trial.cpp:34 does not follow links to folders. `move_into` removes only the link, so the next
run also finds the earlier files.

**Fix.** They list a result as `--collect` does. What lies behind a link is not removed, since it may be the user's, so a file there that
only one of two runs wrote counts as a difference.

Where a run has appended to what the last one left there, only what it added is compared. The first run's share is unknown, so `check`
compares its second and third, and `drill` makes one more calm run. Not chosen: removing new files there, which may be someone else's.

**Cost.** That run.

**Test.** `test_check_compares_results_behind_a_link` and the next in `tests/faults/test_drill_and_check.py`.
