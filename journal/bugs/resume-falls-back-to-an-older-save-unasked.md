# A damaged file sent a resume back to an older save

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Old hosts and an archive with one bad file gave superstep 8 for a job save at 41.

**Cause.** As in
[resume-passes-over-the-reported-save-for-an-older-one](resume-passes-over-the-reported-save-for-an-older-one.md).

**Fix.** See there. The archive also offers a job save that it has only in part, so that disks can complete it.

**Cost.** See there.

**Test.** `test_only_a_flag_goes_back_to_an_older_save` in `tests/saves/test_whose_save.py`.
