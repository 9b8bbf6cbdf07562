# `polder stop` on a drained host says that the job has halted (open)

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** "halted: no machine of the job is running" and status 0, while the job ran on.

**Cause.** A report with no ending and no live agent is taken for a halt, also in one machine's own folder, and `stop` always
exits with 0.

**Fix.** None yet. Such a machine should give the state as `unknown`, and `stop` should then exit with 69.

**Cost.** None.

**Test.** `test_a_drained_host_does_not_say_that_the_job_has_halted` in `tests/cli/test_cluster_form.py`, expected to fail.
