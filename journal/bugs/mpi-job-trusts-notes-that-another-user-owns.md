# An MPI job takes another user's folder for its notes, so that user can end it and block its resumes

**Found by** independent testing of MPI programs, by a model.

**How it showed.** A folder that another user made in `/scratch` failed the job and its resume.

**Cause.** Any folder of the right name counted.

**Fix.** It must be the user's own, and no link. Where a file server maps users, it must have the owner that a new file in it gets.

**Test.** `test_another_users_notes_are_passed_over` in `tests/mpi/test_mpi_ordeals.py`.
