# An interrupted start said that a finished job "starts again"

**Found by** independent testing of launches over ssh, by a model.

**How it showed.** The command of a finished job was given again, and interrupted during the logins. It said "There is no job save yet, so the same command starts
again". In fact the same command runs nothing.

**Cause.** With no word from any host, the launcher takes the job save from the history in `--dir`, where a finish reads as no save.

**Fix.** If the history ends with a finish, it says that instead.

**Cost.** None.

**Left.** A start that is interrupted after `--dir` was lost has no history, and may still say so of a saved job. The same command resumes it.

**Test.** `test_an_interrupted_start_does_not_say_that_a_finished_job_starts_again` in `tests/launch/test_other_fleets.py`.
