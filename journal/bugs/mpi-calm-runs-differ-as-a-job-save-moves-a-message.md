# Two calm runs of an MPI job differ, since a job save decides when a message arrives

**Found by** independent testing of MPI programs, by a model.

**How it showed.** `MPI_Iprobe` saw a message from another pod at step 83 in one run and 92 in the next.

**Cause.** An order for a job save ended the pods' loops, and messages cross at that boundary. Passing over periodic saves would not do: a stop moved messages too.

**Fix.** The loops end by a count alone again, so [a stop waits for them](mpi-stop-waits-512-pod-supersteps.md).

**Test.** `test_no_job_save_moves_a_message` in `tests/mpi/test_mpi_corners.py`.
