# A stopped job whose folder was copied cannot resume, if one rank soon renames another's open log

**Found by** independent testing of MPI programs, by a model.

**How it showed.** Every resume failed at the same superstep, also with the option that the message named.

**Cause.** In a copy, only its name tells an open file. That was looked up at the first use, when the resumed run had already renamed it.

**Fix.** A new process with nothing to replay looks up those names at once, unless a note says that one was taken.

**Cost.** None.

**Test.** The case `rotates_anothers_log` in `tests/mpi/test_mpi_ordeals.py`.
