# A stopped job cannot be resumed if one rank keeps open a file that another writes

**Found by** independent testing of MPI programs, by a model.

**How it showed.** A resume refused a file that nobody had touched since the stop.

**Cause.** The digest of an open file was that of the first save, and only the rank's own writes were exempt.

**Fix.** A save takes it again if the file has changed. Any rank's write since the job save is exempt.

**Test.** `test_the_answer_is_that_of_a_calm_run`, case `reads_anothers_board`, in `tests/mpi/test_mpi_ordeals.py`.
