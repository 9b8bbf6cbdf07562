# A resume brought back files that were long since removed

**Found by** independent testing, by a model.

**How it showed.** A withdrawn alert was back for good, with status 0.

**Cause.** A superstep that runs again uses free names as they are.

**Fix.** Once the worker is back at its save, the agent removes what the way back has made under a name whose last saved change was a removal.

**Cost.** The file is there for that moment.

**Test.** `test_a_superstep_that_runs_again_brings_back_no_file` in `tests/faults/test_shared_files.py`.
