# One crash hung a stencil whose constant was loaded from an array

**Found by** independent testing of the stencil library, by a model.

**How it showed.** After a crash the job waited for the replaced rank for good.

**Cause.** The new worker loaded its constants again, from a round that its surviving pod-mates had long passed.

**Fix.** That of [stencil-pod-of-over-16-machines-hangs-after-a-crash](stencil-pod-of-over-16-machines-hangs-after-a-crash.md).

**Cost.** In such a program, a crash rolls back the whole pod.

**Test.** `test_a_constant_is_loaded_again_from_owners_that_have_gone_on` in `tests/faults/test_stencil_reads.py`.
