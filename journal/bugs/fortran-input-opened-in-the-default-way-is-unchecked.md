# An input that was opened to read and write went unchecked

**Found by** independent testing of inputs and changed code, by a model.

**How it showed.** A Fortran program's input was edited, and the command said "already finished". The same held for `numpy.memmap` and `fopen(name, "r+")`, and a resume took the new version.

**Cause.** To open a file with `O_RDWR` counted as writing it.

**Fix.** It stays an input. The preloaded library tells the agent before the first call that writes to it, under any descriptor. Where no such call is seen, as with a
stream, a mapping or a child, the file is *lent*: a change in place counts as the job's own until the run ends in order. A small file that has changed is opened as the
job's copy, since its users could always edit it for the next job. A write to that copy fails the job.

**Cost.** One `fstat` for each `write` of a process that has opened a file so and not written to it. An old result among the arguments is read once before it is
overwritten. An edit in place of a file that a worker still has open now fails the job.

**Test.** `tests/faults/test_updated_inputs.py`, which also writes in eleven ways.

**Turned down.** To serve the copy always and swap the descriptor at the first write would put locks on the copy, and hide other ranks' writes.
What is left is [edit-of-a-lent-input-passes-for-the-jobs-own](edit-of-a-lent-input-passes-for-the-jobs-own.md).
