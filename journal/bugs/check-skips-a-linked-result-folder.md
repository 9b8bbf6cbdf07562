# `polder check` and `polder drill` say "the same" of results behind a linked folder, which they never compared (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: `--result out`, where the program links out/frames to a larger disk, and writes a random number
there. Expected, and what came: Status 1, as with a plain folder. Got "The result is the same" and status 0 from both.

**Cause.** By reading: src/cli/drill/trial.cpp:34 does not follow links to folders. `move_into` removes only the link, so the next
run also finds the earlier files.

**Fix.** None yet. An idea: Follow them, as --collect now does, or refuse a result that holds one.

**Cost.** None.

**Test.** An expected failure in `tests/faults/test_drill_and_check.py`.
