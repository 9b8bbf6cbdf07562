# `MPI_ANY_SOURCE` takes a message of step 6 before one of step 1

**Found by** independent testing of MPI programs, by a model.

**How it showed.** Sums of 3, 7, 11 came for 2, 4, 6.

**Cause.** After each standstill of pacing, all waiting messages were sorted by sender.

**Fix.** Pacing is deleted. It let a clock choose boundaries, and so caused four bugs. By the earlier measurements, a step whose ranks talk in turn now takes about twice as long. The test of that speed went with it. An image of 0.4.0 that was paced is told at its next exchange that this has ended.

**Test.** `test_the_answer`, case `wildcards`, in `tests/mpi/test_mpi_corners.py`.
