# After a resume, `getenv` and `system()` see different values of one variable

**Found by** independent testing of MPI programs over ssh and Slurm, by a model.

**How it showed.** The program wrote into the first allocation's folder, and its command copied the second's.

**Cause.** The image keeps its first variables, and a command took its present host's.

**Fix.** A save holds the first variables, but for Polder's own, and commands get those.

**Cost.** A command no longer sees a variable's new value after a resume.

**Test.** The case `passes_on_a_variable` in `tests/mpi/test_mpi_ordeals.py`.

**Considered.** Putting them on the command's line would show them in notes, messages and `ps`.
