# After a resume or a move, `stat` finds a command's large file that others took away long before

**Found by** independent testing of the fixes to MPI programs' files, by a model.

**How it showed.** It gave 2,000,000 bytes for an absent file. Release 0.4.0 did not do this.

**Cause.** A save looked only at open files and those with a copy.

**Fix.** It also looks at each file that a command has made. That costs one `stat` for each.

**Test.** `test_others_may_take_a_large_file_that_a_command_made` in `tests/mpi/test_mpi_ordeals.py`.
