# A halt for full disks named a save that it could not write

**Found by** independent testing of the core, by a model.

**How it showed.** The disks of a seat and of its partner filled up. The halt said "resumes from superstep 93 or later", and the resume began at 79.

**Cause.** A halt names the saves in memory before any machine has written them, and did so even if its cause was a disk that takes no writes.

**Fix.** Such a halt names only the job save. The machines still write what they can, and the resume uses it.

In a halt for another cause, such as a cut, a machine that fails to write the saves in its memory says so, and names only the job save. So does a status that has its report.
A machine that hears nothing of that failure cannot know of it, so its message gives full disks as an exception, beside lost ones.

**Cost.** None.

**Test.** `NamesNoSaveInMemoryInAHaltForItsDisk` in `tests/protocol/machine_test.cpp`, and
`test_a_halt_for_a_cut_names_no_save_that_it_could_not_write` in `tests/faults/test_cuts.py`.
