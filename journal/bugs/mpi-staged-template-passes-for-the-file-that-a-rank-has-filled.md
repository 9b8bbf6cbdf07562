# A blank template on a new host passes for the file that a rank has half filled

**Found by** independent testing of MPI programs, by a model.

**How it showed.** After a drain, half of a results file was blank again, with status 0.

**Cause.** Any newer file that was no shorter passed for the user's copy.

**Fix.** A file passes if it has the size and time that the save saw, or was copied there after a refusal with a time from before it. The first half is on another disk, so only a refusal is possible. A copy that holds later writes now costs one refusal first.

**Test.** `test_a_newer_template_does_not_pass_for_the_filled_file` in `tests/mpi/test_mpi_ordeals.py`.
