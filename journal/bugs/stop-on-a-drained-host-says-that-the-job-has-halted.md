# `polder stop` on a drained host says that the job has halted

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** "halted: no machine of the job is running" and status 0, while the job ran on.

**Cause.** A report with no ending and no live agent is taken for a halt, also in one machine's own folder, and `stop` always
exits with 0.

**Fix.** In the folder of one machine of several, a report with no ending and no agent gives the state `unknown`, after a crash as
after a drain. `stop` exits with 69 unless that machine was in the run, and in touch with it, to the end.

**Cost.** After a power cut everywhere, each `--join` host says `unknown`, where it said `halted`.

**Test.** `test_a_host_that_has_left_does_not_say_that_the_job_has_halted` and
`test_a_stop_on_a_host_that_has_found_no_run_does_not_pass_for_the_jobs` in `tests/cli/test_cluster_form.py`.
