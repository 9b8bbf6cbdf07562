# A resume fails on a folder that was filled and renamed after the save

**Open.**

**Found by** an independent record of requests under faults, by a model.

**How it shows.** A folder is made, filled and renamed after the job save. Every resume fails with "Directory not empty", until the renamed folder is removed. A program that removes its target first comes through.

**Cause.** A rename is taken back only if it has carried off saved bytes. But a folder also stands in the way of the same rename.

**Tried.** Taking back the rename of any folder passed this case, and failed a program whose plain `mkdir` then met the old folder. Deleting the folder instead could lose files that were in it before the job.

**Test.** `test_a_folder_that_was_filled_and_renamed_after_the_save` in `tests/faults/test_resumed_files.py`, where it is expected to fail.
