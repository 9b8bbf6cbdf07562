# A results folder that keeps whole seconds fails a sound job

**Found by** independent testing of `--collect`, by a model.

**How it showed.** The launcher's folder is on ext4 with 128-byte inodes, and two hosts write one name within a second. The earlier version may win, with status 1,
and `.polder-replaced-*` files are left. The same command does not always mend it. `cd084d8` can keep the earlier version too, with status 0.

**Cause**, by reading. The receiver compares the rounded time on disk with an exact one, so the last to arrive wins. To the other host the copy then looks older than its own.

**What was tried.** Two ideas were weighed, and neither was built. Rounding both times would hide the wrong winner behind status 0. A fix needs the exact times
kept outside the folder, where all receivers can read them under the folder's lock. The log of versions has them only after each round.

**Since 0.4.0** ([results by position](../results-by-position.md)). The later position in the program wins. The old test wrote both files from outside the job, 50 ms apart, which only a clock
can order: that is now a race, with both files kept. The new one has the job write them.

**Test.** `test_the_later_file_wins_in_a_folder_that_keeps_whole_seconds` in `tests/launch/test_result_order.py`.
