# A small input that was closed is held for good if its copy comes late

**Found by** a test that failed in 1 of 24 runs on a loaded host.

**How it showed.** A program read a small argument as Fortran does, and closed it. A later edit failed the job, which should have gone on with its copy.

**Cause.** A machine may hear of an input before the store has its copy. If it found the file closed in that time, it forgot the file's readers, and so never let go of it.

**Fix.** It remembers them until the copy is there.

**Cost.** None.

**Test.** `InputChecker.LetsGoOfAClosedFileWhoseCopyIsStoredLater` in `tests/agent/input_checker_test.cpp`.
