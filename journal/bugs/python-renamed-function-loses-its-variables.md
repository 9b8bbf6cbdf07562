# A renamed Python function loses its variables in silence

**Found by** a reading of the code, by a model.

**How it showed.** After the rename and a resume with `--accept-changed-program`, a sum had the value from before its loop, with status 0.

**Cause.** A restore skipped every change whose way was gone, as if its variable had been removed.

**Fix.** A change within a function that no longer runs around its loop fails the resume, which names the function. `--accept-incomplete-save` goes on without it. A single variable that is gone still counts as removed.

**Cost.** None.

**Test.** `test_a_renamed_function_does_not_lose_its_variables_in_silence` in `tests/languages/test_python_objects.py`.
