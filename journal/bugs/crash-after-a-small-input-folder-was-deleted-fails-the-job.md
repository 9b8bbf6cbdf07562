# One crash failed a job whose small input folder was deleted

**Found by** independent testing of inputs and changed code, by a model.

**How it showed.** "cannot read input 'settings'", although the job had copies of its files.

**Cause.** Only questions about files were answered from the ledger.

**Fix.** A folder of a small input is still shown as a folder, unless the job has removed it. Listing it fails the job and names it: `glob` had silently found nothing.
A job may also remove files from an input folder and then list it.

**Cost.** None.

**Test.** `test_a_small_input_folder_may_be_deleted` and `test_a_deleted_input_folder_is_not_listed_as_empty` in `tests/faults/test_updated_inputs.py`.
