# A resume on another number of machines archived its save twice

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** An archive with room for 2.5 saves was full at the next one.

**Cause.** The regrouped files have other names, and were archived too.

**Fix.** They are not archived if the archive has that save whole, for any number of seats.

**Cost.** Each machine lists the archive as such a run begins.

**Test.** `ArchiveTest.ASaveIsNotKeptAgainForOtherSeats`.
