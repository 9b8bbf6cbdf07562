# A restart merged parts that it had already removed

**Found by** independent testing of programs that write files, by a model.

**How it showed.** The merged file became empty or partial, with status 0.

**Cause.** The finished write was repeated, from a listing that lacked the parts.

**Fix.** A write that the file still shows is not repeated. A superstep that lists a folder from which it has read and removed a file keeps the result that it had renamed into place, or else fails by name. Removed files are not kept, so one that is opened by name is still missing.

**Cost.** None.

**Test.** The habits `merges_between_loops` and `merges_in_a_superstep` and `merges_just_before_the_fault`, in `tests/faults/test_file_habits.py`.
