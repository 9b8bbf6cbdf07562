# A resume from an archive ran beside the job that still ran

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Both runs finished with status 0, and 360 lines were printed twice.

**Cause.** The archive has all votes, and nothing showed that a run was alive in it.

**Fix.** The root rewrites `lease` in the archive four times a second. A founder that sees it change refuses to plan.
With each renewal the root reads the record, and halts if another run has written it. A lock was the other choice, but a
frozen root keeps it, and some file systems keep locks to each host.

**Cost.** A resume waits 2 s if the last root died. A run that was frozen for longer may print for a moment after it
wakes.

**Test.** `test_an_archive_serves_one_live_run` and `test_a_run_that_was_frozen_gives_way_to_its_resume` in
`tests/saves/test_whose_save.py`.
