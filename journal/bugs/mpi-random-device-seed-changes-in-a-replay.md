# A seed from `std::random_device` changes in a replay, so the result contradicts a printed line

**Found by** independent testing of MPI programs, by a model.

**How it showed.** A result came from another seed than the one that was printed.

**Cause.** libstdc++ asks the processor, with no system call.

**Fix.** libpolder-mpi stands in for `std::random_device::_M_getval`, and calls `getrandom`. A plain definition clashed with its own static libstdc++, so the linker gives the name.

**Test.** `test_the_answer_is_that_of_a_calm_run`, case `draws_a_seed`, in `tests/mpi/test_mpi_ordeals.py`.
