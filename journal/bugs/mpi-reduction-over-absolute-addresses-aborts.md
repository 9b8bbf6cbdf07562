# A reduction with its own operation aborts if its datatype holds absolute addresses

**Found by** independent testing of MPI programs, by a model.

**How it showed.** The library threw `std::bad_alloc`.

**Cause.** The room for a user's operation began at offset 0.

**Fix.** It reaches from the lowest byte of all elements to the highest.

**Test.** `test_the_answer`, case `absolute_addresses`, in `tests/mpi/test_mpi_corners.py`.
