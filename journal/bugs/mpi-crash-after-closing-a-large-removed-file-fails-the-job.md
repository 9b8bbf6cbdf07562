# One crash after a rank closes a large removed file fails the job

**Found by** independent testing of MPI programs, by a model.

**How it showed.** The job and its resume asked for a scratch file to be put back.

**Cause.** `close` removed the file's link among the notes, though the last save had the file open.

**Fix.** `close` does that only to a file that no save has seen open. The others keep their room for three more job saves.

**Test.** `test_a_removed_file_outlives_its_closing_if_a_save_has_it_open` in `tests/mpi/test_mpi_ordeals.py`.
