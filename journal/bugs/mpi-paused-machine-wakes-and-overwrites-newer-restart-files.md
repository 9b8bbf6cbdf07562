# A paused machine that wakes after its eviction overwrites or empties an MPI program's newer files

**Found by** independent testing of MPI programs, by a model.

**How it showed.** Up to 3 of 300 files were empty or a step old, with status 0.

**Cause.** A worker looked for a successor only before and after a whole batch. The lock that came later kept the files right, but held the job up for as long as the pause lasted.

**Fix.** A worker looks before every change. A successor on the same host kills the holder of the lock, which it knows by boot, process number and start time. One on another host still waits, since nothing else can fence a write there. It costs one `open` and `read` for each change.

**Test.** `test_the_job_goes_on_beside_a_machine_that_froze_amid_its_changes` in `tests/mpi/test_mpi_ordeals.py`.
