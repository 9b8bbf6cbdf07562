# One crash hung a stencil job whose pod had over 16 machines

**Found by** independent testing of the core, by a model.

**How it showed.** With 17 machines, a program that also read an array within the pod stood still for good after one crash, while its status said `protected`.

**Cause.** Reader and owner both replayed, while the others kept their state. The owner hung below a survivor in the barrier's tree, got the old totals from it, and outran the reader. An empty answer meant both "not yet" and "never".

**Fix.** An empty answer says whether the owner's seat has passed that round. If it has, and the view has survivors, the whole pod starts again. Reads still have no time limit, since an owner may rightly compute for long.

**Cost.** Such a crash costs one more second, and a rollback of the whole pod.

**Test.** `test_an_owner_that_outruns_its_reader_in_a_replay_starts_again` in `tests/faults/test_stencil_reads.py`.
