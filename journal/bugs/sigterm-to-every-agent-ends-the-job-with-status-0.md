# SIGTERM to every agent ended an unfinished job with status 0

**Found by** an independent check of recorded histories against the promises, by a model.

**How it showed.** All six agents said that the job goes on, and it was gone with nothing saved.

**Cause.** A pod on two domains refused further drains, but the machines left after 25 s all the same.

**Fix.** A drain that cannot be granted for 15 s becomes a stop. If the job superstep does not end in 10 s more, the job halts and
writes its saves from memory. A pod whose machines all drain, with no spare, lets none go. A machine that is drained before it has
found a run exits with 69, since it cannot know that a job goes on. `polder drain` gives its machine's status.

**Cost.** Such a drain stops the job, also against `--resume-attempts`, where its pod used to wait for a spare on one machine.
Under `--local` with no spare, draining all of a pod at once stops it too.

**Test.** `test_sigterm_to_every_agent_saves_and_halts` and `test_sigterm_before_a_run_does_not_say_that_the_job_goes_on` in
`tests/cli/test_cluster_form.py`, and `test_a_drain_that_cannot_be_granted_saves_and_halts` in `tests/faults/test_departures.py`.
