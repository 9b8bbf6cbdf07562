# A replaying seat freed writes that a pod-mate had yet to replay

**Found by** a model that read the code, and then by a test.

**How it showed.** In a pod of 17 with a stencil and a small log budget, one crash lost adds in the replay. A footprint happened to show that, and the job failed as "not deterministic".

**Cause.** As in [stencil-pod-of-over-16-machines-hangs-after-a-crash](stencil-pod-of-over-16-machines-hangs-after-a-crash.md), old totals let one replaying seat outrun another. Its log had overflowed, so it freed each round that it passed, and answered the slower seat with empty batches.

**Fix.** If a seat is asked for a round that it has freed in a replay beside survivors, the whole pod starts again.

**Cost.** That rollback.

**Test.** `test_so_does_a_sender_that_has_freed_what_its_receiver_has_yet_to_replay` in `tests/faults/test_stencil_reads.py`.
