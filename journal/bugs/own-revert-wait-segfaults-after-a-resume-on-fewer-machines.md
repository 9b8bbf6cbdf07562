# `own`, `revert` and `wait` read freed memory

**Found by** independent testing of the changes since 0.4.0, by a model. No release had it.

**How it showed.** SIGSEGV after a resume on fewer machines.

**Cause.** The snapshot of `own` pointed into cells that `revert` had freed, and copied from them when a write landed.

**Fix.** `revert` lets go of the snapshot once that has copied all fields.

**Cost.** None.

**Test.** `test_own_revert_and_wait_on_fewer_machines` in `tests/languages/test_unusual_orders.py`.
