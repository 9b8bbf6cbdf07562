# Spares beyond a cut resumed, from the archive, a job that was stopped

**Found by** independent testing of the core, by a model. No data was lost.

**How it showed.** With `--join`, `--archive` and `--resume-attempts`, a cut separated as many spares as the job has machines, with most `--join` hosts. They waited
while the archive was in use. `polder stop` on the job's side exited with 0 and freed the archive, and the spares resumed the job.

**Cause.** The archive has all votes, and its record did not say that the run was stopped on request.

**Fix.** The last record of a clean stop has `was_stopped`, and reaches the archive before the lease is freed. Each agent tells the planner the last run that it
was in. If all were in the stopped run or an earlier one, they exit with 75 and try no further. One agent that the user has started since then lets the job resume.
Ending the attempts of spares that find the archive in use would have lost them to every cut, and missed a stop that comes before they look.

**Cost.** One more name in the record, which earlier releases pass over. Only the machine in the first seat writes the archive's record, so the mark
is missing there if that machine dies in the moment of the stop.

**Tests.** `test_spares_beyond_a_cut_leave_a_stopped_job_in_its_archive` in `tests/saves/test_one_run.py`, and `Planner.LeavesAJobStoppedIfAllAgentsAreFromBeforeTheStop`.

**Fix, in 0.4.0.** Every record tells of a stop from the moment that it is asked for. A stop succeeds only once the archive has a record of its job save, so that one has the word, whoever dies next.
`OneMachine.RecordsAStopAsSoonAsItHearsOfIt` tests it. No test kills a real root in that moment.
