# A stop on the store's side of a cut exited with 0, and the other side resumed

**Found by** independent testing of the core, by a model.

**How it showed.** With `--resume-attempts` and spares, the side with most voters resumed by itself. It had never heard of the stop.

**Cause.** The store had confirmed the halt, but a resume needs neither the store nor its keepers.

**Fix.** With `--resume-attempts`, a stop that ends in a halt for silent machines or lost voters exits with 69, and says to give it on another machine.
The far side still cannot hear of it.

**Cost.** It says so even where the silent machines are too few to resume, or dead.

**Test.** `test_a_stop_claims_nothing_of_a_side_that_may_resume_by_itself` in `tests/saves/test_one_run.py`.
