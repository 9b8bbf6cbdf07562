# Two plug-ins of one name on different ranks failed the job

**Found by** independent testing of inputs and changed code, by a model.

**How it showed.** `ocean/libmodel.so` and `river/libmodel.so` gave "library libmodel.so has changed".

**Cause.** A library went by its file name, unless one process loaded both.

**Fix.** It goes by its path if no loaded code needs it by name and `LD_LIBRARY_PATH` does not lead to it. A ledger that has the file name, as those of 0.4.0 do, keeps it.
A worker on its way back to a save is refused a namesake that is new to the job.

**Cost.** Two hosts that load one plug-in from different paths are not always compared.

**Test.** `test_ranks_may_load_different_plug_ins_of_one_name` and `test_a_resume_takes_no_other_plug_in_of_that_name` in `tests/faults/test_updated_inputs.py`.
