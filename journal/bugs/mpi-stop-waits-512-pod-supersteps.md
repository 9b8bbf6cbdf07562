# An MPI job whose pods talk only within themselves takes over a hundred more steps after SIGTERM

**Open.** Its fix was taken back.

**Found by** independent testing of MPI programs, by a model.

**How it showed.** A stop took 116 s.

**Cause.** A pod's loop ended by a count, whatever a step took.

**Tried.** Ending a pod's loop when a job save was ordered [let the clock move messages](mpi-calm-runs-differ-as-a-job-save-moves-a-message.md). A boundary that is added for a save must deliver nothing, print nothing, and keep the count towards 512.

**Test.** `test_a_stop_ends_the_loops_of_pods` in `tests/mpi/test_mpi_corners.py`, an expected failure.
