# A damaged record beside a torn save let an old disk pass for the newest

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** The job went from 28 back to 6, with no flag and no notice.

**Cause.** Beside a lost record, only whole saves counted.

**Fix.** The oldest line in such a folder is a floor, whole or not. Going behind it takes `--accept-older-save`.

**Cost.** None.

**Test.** `Chains.ATornSaveBesideALostRecordKeepsAnOldDiskFromPassingForTheNewest`.
