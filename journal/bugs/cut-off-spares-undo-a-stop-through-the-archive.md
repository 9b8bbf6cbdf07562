# Spares beyond a cut resume, from the archive, a job that was stopped

**Open.** No data is lost.

**Found by** independent testing of the core, by a model.

**How it shows.** With `--join`, `--archive` and `--resume-attempts`, a cut separates as many spares as the job has machines, with most `--join` hosts. They wait
while the archive is in use. `polder stop` on the job's side exits with 0 and frees the archive, and the spares resume the job. A second stop, on a spare, is needed.

**Cause.** The archive has all votes, and its record does not say that the run was stopped on request.

**Not done.** No fix was tried. The record needs a mark of a stop, written before the lease is freed, which no agent with `own_job` passes by itself. That changes
the record's format. Ending the attempts of spares that find the archive in use would lose them to every cut, and miss a stop that comes before they look.

**Test.** `test_spares_beyond_a_cut_leave_a_stopped_job_in_its_archive` in `tests/saves/test_one_run.py`, expected to fail.
