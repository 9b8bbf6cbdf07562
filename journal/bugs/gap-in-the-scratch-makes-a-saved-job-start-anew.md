# A saved job starts anew, with no word, once another job's finished folder is deleted from --scratch

**Found by** independent testing, by a model.

**How it showed.** The trigger: Two jobs share a --scratch, and get disk0 and disk1. The first finishes, and its disk0 is deleted
on the hosts. The second, which was stopped, is resumed. Expected, and what came: A resume from superstep 50. Got a run from 0
that prints every line again, with status 0. The save stays unseen in disk1.

**Cause.** By reading: src/cli/remote/disk_claim.cpp:95 ends its search at the first number that is missing, and the last loop
takes that number. A lower folder with no owner would be taken first too (read).

**Fix.** A relay lists the scratch folder, and tries all of its job's folders before any other.

**Cost.** None.

**Test.** `test_a_save_is_found_behind_a_folder_that_is_gone` in `tests/launch/test_other_fleets.py`.
