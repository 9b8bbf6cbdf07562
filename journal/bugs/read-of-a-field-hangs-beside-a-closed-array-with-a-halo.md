# A read of a field hung beside a closed array with a halo

**Found by** independent testing of the core, by a model.

**How it showed.** With no fault, a job stood still for good. The reader shared the owner's machine, and was the source of its halo.

**Cause.** In a closed round the owner sleeps on a mate's counter, and a demand woke only the table's two common counters.

**Fix.** A demand also wakes each mate's counter.

**Cost.** One load for each worker of the seat, for each demand.

**Test.** `test_an_owner_answers_while_it_waits_for_its_readers_halo` in `tests/faults/test_stencil_reads.py`.
