# A moved rank fails although it would fetch or unpack its missing input again

**Open.** **Found by** independent testing of the fixes to MPI programs' files, by a model.

**How it showed.** A command made a file of 2 MB in an unshared folder. After a drain, `stat` still found it, and reading it failed the job by name. Release 0.4.0 did not do this.

**Cause.** A command's files now count as the rank's own, and the image holds no copy of a large one.

**Meanwhile.** Copy the file as the message says, or keep it in a shared folder. Calling it absent would let other programs go on without it in silence.

**Rejected.** To call it absent, and then demand that the next command makes it again. A replay is given the recorded answer, so a crash in between would drop the demand. The command would also run once more than in a calm run. Only a copy in the image gives the calm run's result, and that would put every large input into every save.

**Test.** `test_a_moved_rank_can_unpack_its_input_again` in `tests/mpi/test_mpi_ordeals.py`.
