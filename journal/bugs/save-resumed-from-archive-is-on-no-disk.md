# After a resume from the archive, the job save was on no disk

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Status said `protected`, and the disks had no file.

**Cause.** The archive's files were listed as each machine's own, and so counted as synced.

**Fix.** The plan says whether the archive has the origins. A machine reads its pod's from there, and writes them like
any copy that it lacks. Only founders list the archive.

**Cost.** A resume from the archive writes its three copies.

**Test.** `test_a_save_from_the_archive_gets_its_copies_on_disks` in `tests/saves/test_whose_save.py`.
