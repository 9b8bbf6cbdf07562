# A switched release link gave one pod the new modules

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** After one crash, the pods ran different code, with status 0.

**Cause.** Python resolves the script's folder, so the module came under a name that was new to the ledger.

**Fix.** A new script or native module is refused if the ledger has other content under the same module name, and something has moved:
the old file is gone, the new one is younger than the first look, or the job has had another search path.
Comparing only the two files' search paths missed a module that both releases first import after the switch.
The search path is the program's path, `PYTHONPATH` and where the scripts' links lead. A finished job compares it too. Serving the old copy was turned
down: two folders that are no packages may hold scripts of one name, and a wrong guess would then run the wrong code.

**Cost.** The job fails, and resumes once the link is put back. A late import of such a namesake from files that were
copied is refused too, and needs `--accept-changed-program`.

**Test.** The cases "release link" and "native module" of `test_a_change_while_the_job_runs` in
`tests/faults/test_switched_files.py`, and `RefusesAModuleOfTwoReleasesThatIsFirstImportedAfterTheSwitch`.
