# An upgrade stranded a forecast that began from its own results folder

**Found by** independent testing of upgrades, by a model.

**How it showed.** A save of `cd084d8` whose `initial_depth` was a result in `--out` was refused, with advice that a resume cannot follow.

**Cause.** The [refusal to replace an input](forecast-moves-its-own-initial-depth-away.md) ran at every start of a worker.

**Fix.** It spares a job that an earlier release began, and no input is set aside. The final results replace the file, as they did then.

**Cost.** None.

**Test.** `test_a_save_may_have_begun_from_a_result_in_its_own_folder` in `tests/flood/test_format_2.py`.
