# A power cut that kept later notes than bytes made the resume empty a file

**Found by** one failure of `test_through_a_power_cut` on a loaded host, and then reading.

**How it showed.** A file that is created before the loop and filled in each superstep lost all that it had before the save, with status 0. The test passed 80 more times.

**Cause.** The notes may reach their disk before the bytes that they tell of. A file that was shorter than its last note said was taken for damaged, and the way back made it anew. The failed run's folder was gone, so it is an inference that this is what it met.

**Fix.** A note of a change after the save sets no least size. Syncing the notes' disk before the cut did not show the bug, as that test's last note has no size yet.

**Cost.** None.

**Test.** `test_a_power_cut_may_keep_the_notes_of_rows_that_it_loses` in `tests/faults/test_resumed_files.py`.
