# Standard input starts again from the top of a file that the script has partly read

**Found by** independent testing of MPI programs, by a model.

**How it showed.** The program read the header that its script had already taken.

**Cause.** Only a path was passed on.

**Fix.** The offset goes with it.

**Test.** `test_standard_input_goes_on_where_the_script_left_it` in `tests/mpi/test_mpi_ordeals.py`.
