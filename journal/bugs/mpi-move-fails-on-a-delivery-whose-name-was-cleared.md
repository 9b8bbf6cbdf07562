# A move fails a job that cleared a flag at its start, once that flag has been delivered

**Found by** independent testing of the fixes to MPI programs' files, by a model.

**How it showed.** The program removed the absent `ready`, all hosts then got one, and a drain failed the job. Release 0.4.0 did not do this.

**Cause.** A removal that found nothing counted as a real one, whose newer namesake is in doubt.

**Fix.** A newer file stays if the removal found nothing. An older one is still set aside.

**Test.** `test_a_delivery_under_such_a_name_stays` in `tests/mpi/test_mpi_ordeals.py`.
