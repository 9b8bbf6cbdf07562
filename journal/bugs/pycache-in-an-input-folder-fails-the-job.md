# What a job added to an input folder failed it

**Found by** independent testing of changed code and inputs, by a model.

**How it showed.** `job.input("physics")` and an import from that folder ended with "the list of files in physics has changed".

**Cause.** The digest of a listing counted what the job itself had made, such as `__pycache__`.

**Fix.** Once the job adds to a folder, its list counts as written. To leave such names out of the digest would have broken saves
of format 2.

**Cost.** A foreign file that arrives in that folder is listed, though it still cannot be opened.

**Test.** `test_a_job_may_add_to_an_input_folder` in `tests/faults/test_found_files.py`.
