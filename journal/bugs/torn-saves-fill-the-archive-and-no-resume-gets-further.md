# Torn saves stayed in an archive that was briefly full

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** Four resumes halted for lack of space, beside the parts of two saves.

**Cause.** Only files below a whole, newer save were deleted.

**Fix.** A new root deletes the drafts and incomplete saves beyond the job save, of the runs that its plan has seen. Of earlier runs' files, machines copy only
the job save to the archive.

**Cost.** None.

**Test.** `ArchiveTest.AResumeClearsAwayATornSave`.

**Also.** The first fix spared the superstep at which the run began. After a halt that is just where the torn save lies, so the script still failed.
