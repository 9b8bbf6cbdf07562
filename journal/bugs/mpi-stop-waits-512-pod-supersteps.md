# An MPI job whose pods talk only within themselves takes over a hundred more steps after SIGTERM

**Found by** independent testing of MPI programs, by a model.

**How it showed.** A stop took 116 s.

**Cause.** A pod's loop ended by a count, whatever a step took.

**Fix.** About once a second, and at least every 65 exchanges, a rank in a pod's loop observes whether a job save is ordered, and then ends the loop. Periodic saves do not count, since they would make pods wait for each other.

**Test.** `test_a_stop_ends_the_loops_of_pods` in `tests/mpi/test_mpi_corners.py`.
