# When one rank has a segmentation fault, 297 of rank 0's 300 lines are never shown

**Open.** No fix has been written.

**Found by** independent testing of MPI programs, by a model.

**How it showed.** 3 of 300 lines appeared before the job failed.

**Cause.** Lines wait in their rank for the job's boundary, and the agents kill the workers of a failed job.

**Considered.** Passing boundaries after the signal, as an abort does, would make a sick machine's crash part of the job's history. The agents must ask their workers to spill first.
