# An archive of 0.1.0 seemed to lack a file while its record was upgraded

**Found by** `test_it_resumes_from_its_archive_alone`, once, on a busy host.

**How it showed.** One machine never read its seat from the archive, and the job halted after the cut-off time.

**Cause.** By reading: a label of format 1 needs the record, and an old record was opened several times. The root replaced it in between, so the read failed and the file counted as missing.

**Fix.** A record whose format has become the present one meanwhile is read again.

**Test.** `ArchiveTest.ARecordOfAnOldFormatCanBeReadWhileTheRootReplacesIt`.
