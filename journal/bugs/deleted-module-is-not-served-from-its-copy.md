# An optional module that was deleted or added mixed two versions of the code

**Found by** independent testing of changed code and inputs, by a model.

**How it showed.** `try: import local_settings`, a deletion or a new file, and a crash gave a mixed total with status 0.

**Cause.** Python finds modules by listing folders, and the ledger had nothing on what was absent.

**Fix.** The ledger holds the modules of each folder that is listed (`src/files/inputs/code/module_lists.hpp`). A module that appears
is not seen. A package or native module that appears, or a module that is gone, fails the job.

To compare the workers' sets of loaded modules was weighed. It would fail sound jobs, whose imports differ by host.

At first any new `.so` file was refused, also one that was preloaded at a resume. The script of another bug showed that.

**Cost.** A module that is installed between a failure and its resume needs `--accept-changed-program`. A job that lists its
code's folder and opens every file fails on a new `.py` file.

**Test.** `test_a_module_that_is_deleted_is_missed` and its two neighbours `test_a_package_that_is_added_is_refused` and
`test_a_module_that_is_added_is_not_seen` in `tests/faults/test_found_files.py`.
