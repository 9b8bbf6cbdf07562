# A resume reported a job save that the archive never got

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** One host had not mounted the archive. After an unattended resume, status gave the job save that the first run had withheld.

**Cause.** A run reported the job save of its plan at once, and the archive never checked it.

**Fix.** If the archive lacks that save, the run begins by reporting the archive's newest. The root checks it like any other, and the archive's record keeps
what its last run had named. The lack halts nothing before the next job save, since a large copy may be slow.

**Cost.** After `--archive` is added to a saved job, status names no job save until the archive has it.

**Test.** `ArchiveTest.AResumeNamesItsOriginOnlyOnceThatIsHere`.
