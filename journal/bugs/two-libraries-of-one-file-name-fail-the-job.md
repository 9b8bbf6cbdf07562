# Two native modules of one file name failed the job

**Found by** independent testing of changed code and inputs, by a model.

**How it showed.** pandas and pyarrow both have `lib.cpython-311-x86_64-linux-gnu.so`, so a job that imported both from a venv
could not start.

**Cause.** Every `lib*.so*` was taken for the only library of that name.

**Fix.** Python's extensions go by their paths, and so does a second library of one name in a process.

**Cost.** None.

**Test.** `test_two_plug_ins_may_have_one_name` in `tests/faults/test_found_files.py`.

For plug-ins of which no process loads both, see [two-plug-ins-of-one-name-on-different-ranks-fail-the-job](two-plug-ins-of-one-name-on-different-ranks-fail-the-job.md).
