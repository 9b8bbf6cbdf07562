# A kill passed for a crash once the host had run out of memory

**Found by** an independent reading of the code, by a model.

**How it showed.** Three kills of a worker failed a job that has a spare, where the manual promises a rollback each time.

**Cause.** A `SIGKILL` counted as the program's own crash if the host's count of kills for lack of memory had grown since the last. That count includes other programs.

**Fix.** A kill is always a kill, and those have had a limit of their own for some time. The count only adds a hint to the message.

**Cost.** A problem that is too large halts after more tries, and no longer fails.

**Test.** `test_kills_do_not_pass_for_crashes_where_memory_has_run_out`.
