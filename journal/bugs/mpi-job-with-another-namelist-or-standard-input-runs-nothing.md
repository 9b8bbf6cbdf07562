# A finished MPI job that gets another standard input or namelist runs nothing, and exits with 0

**Found by** independent testing of MPI programs, by a model.

**How it showed.** The job had "already finished", and its old result stood.

**Cause.** Only arguments and declared files were inputs, and an MPI program declares none.

**Fix.** The image tells the agent what it reads, and the ledger keeps the versions (`files/inputs/versions.hpp`). They bind no running job, which may be waiting for a file to change. The first 256 files on each machine count.

**Test.** `test_a_finished_job_runs_again_with_other_settings` in `tests/mpi/test_mpi_ordeals.py`.
