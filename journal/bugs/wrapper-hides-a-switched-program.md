# Behind a wrapper script, a switched link mixed two programs

**Found by** independent testing of changed code and inputs, by a model.

**How it showed.** With `exec current/model` in a script, a switch of `current` and a crash gave a total between those of the two
releases, with status 0. So did Python modules.

**Cause.** The executable was recorded under its resolved path, so each release had a record of its own. And only the command's
own links counted as a moved search path.

**Fix.** A worker's executable is recorded by its role, as `program NAME`, with the path that it was started by. Each script's
record holds the folder that its links led to.

**Cost.** One more question when a worker starts.

**Test.** `test_a_wrapper_hides_no_switched_program` and `test_a_wrapper_hides_no_switched_modules` in
`tests/faults/test_found_files.py`.
