# An MPI program that updates a file named in its arguments reads back the old records, and loses its updates

**Found by** independent testing of MPI programs, by a model.

**How it showed.** A tally came to 209 for 2000, with no fault.

**Cause.** All reads went to the agent's copy of the input.

**Fix.** The copy serves only until the rank writes the file, or the notes show that another has. Opening with the program's own mode was rejected: Fortran opens inputs for writing too, and they would have lost their check.

**Test.** `test_a_habit[argument_is_updated]` in `tests/mpi/test_mpi_as_the_kernel.py`.
