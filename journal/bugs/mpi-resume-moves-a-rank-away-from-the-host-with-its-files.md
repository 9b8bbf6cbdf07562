# A resume moved an MPI rank away from the host that had its files

**Found by** independent testing of MPI programs, by a model.

**How it showed.** A rank had moved to a spare, and wrote 2 MiB there. After a stop and a resume it was back on its first host, and the job failed.

**Cause.** The planner never seated a standby machine while others would do, and put the founders in pod 0 whatever seats they had held.

**Fix.** In a job that has notes on its files, each seat goes first to the disk that held it last. The planner waits 3 s for such a disk. Other jobs are seated as before, since their seats need nothing of a host.

**Cost.** Those 3 s if a host is gone. A founder may begin outside pod 0, and then hands on its part of the store.

**Test.** `Planner.LeavesARankThatWritesFilesOnTheSpareThatItHadMovedTo`.

A machine that had filled several seats keeps only the first, as when it hands ranks back to a spare.
