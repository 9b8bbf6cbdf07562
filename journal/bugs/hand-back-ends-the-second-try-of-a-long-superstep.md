# A hand-back ended the second try of a long superstep

**Found by** independent testing of the core, by a model.

**How it showed.** In a pod of three machines with no spare, 60 s of work began three times.

**Cause.** A pod on two domains thought a third worth a rollback, also when that was the machine that it had just kept out.

**Fix.** Until its base has passed the hang, such a pod moves only at a save.

**Cost.** It stays on two domains until then.

**Test.** tests/faults/test_slow_and_hung.py: `test_a_machine_that_returns_waits_for_the_second_try`.
