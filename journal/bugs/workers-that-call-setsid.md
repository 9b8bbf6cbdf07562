# Do workers that call `setsid` outlive a job? They do not

**Found by** reading the code, by a model.

**How it showed.** It did not. Paused workers in sessions of their own died with their agents.

**Cause.** The worry was that launchers kill process groups. But the kernel kills each worker when its agent's end of the lifeline
closes, in whatever session.

**Fix.** None. A process that a program starts in a new session, and that is no worker, does outlive the job. That is how a
program asks for it, as for an upload or ssh's `ControlPersist`, so it is left alone.

**Cost.** None.

**Test.** `test_a_worker_in_a_session_of_its_own_ends_with_the_job` in `tests/cli/test_launcher.py`.
