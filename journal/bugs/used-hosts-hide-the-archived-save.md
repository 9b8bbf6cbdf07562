# Hosts of a finished job hid the save in the archive

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A resume from an archive halted, or said that the job had finished.

**Cause.** As in [used-archive-makes-saved-job-start-anew](used-archive-makes-saved-job-start-anew.md), the other way
round.

**Fix.** See there.

**Cost.** None.

**Test.** `test_used_disks_do_not_hide_the_archive` in `tests/saves/test_whose_save.py`.
