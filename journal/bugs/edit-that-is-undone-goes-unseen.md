# An edit of a large input that is undone between two checks went unseen

**Found by** reading the code, by a model.

**How it showed.** A worker read the edited byte, and the job ended with status 0. So it could if the file was beyond the newest 512 and was deleted after the edit, or if NFS answered with an old time stamp.

**Cause.** All that is left is another time stamp, as after a `touch`, and that passed as harmless.

**Fix.** A new stamp on the same bytes takes all pods back to the job save, and the input is read from a private copy from then on. The agent keeps every descriptor that its limit allows, and asks the file server anew before a save.
[Foreign changes](../foreign-changes.md) has the options and what remains.

**What failed.** The first fix looked at the stamp around each `read`, `pread` and `fread`. It missed mappings, `fgets` and MPI programs, and is deleted.

**Cost.** A touch of a large input costs the work since the job save, once.

**Test.** `test_an_edit_that_is_undone_at_once_costs_only_time` in `tests/faults/test_updated_inputs.py`, `tests/mpi/test_mpi_inputs.py`, and `InputChecker` and `ManyInputs` in `tests/agent/input_checker_test.cpp`.
