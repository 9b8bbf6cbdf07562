# A fresh opening gives the old text of a file that the program's command has rewritten

**Found by** independent testing of MPI programs, by a model.

**How it showed.** A rank that still had the file open read the old text twice.

**Cause.** Both openings shared the agent's copy of the input.

**Fix.** Each opening asks the agent again. Until there is one, the older descriptor still reads the copy, as in 0.4.0.

**Test.** `test_a_fresh_opening_sees_a_commands_edit_of_an_argument` in `tests/mpi/test_mpi_ordeals.py`.
