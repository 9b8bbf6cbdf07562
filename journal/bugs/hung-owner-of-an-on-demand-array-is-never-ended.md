# A hung owner of an array on demand was never ended

**Found by** independent testing of the core, by a model.

**How it showed.** A worker froze at a boundary, and a pod-mate then read its tile. The job ran for ever.

**Cause.** Only demands for what is not withheld made an owner count as busy.

**Fix.** `ReadServer` also notes demands for withheld cells, with their level. One that is asked again after a second, for a round that the owner has been given, makes the owner busy and awaited, whichever pod reads.

**Cost.** One look into a small map for each such demand.

**Test.** tests/faults/test_slow_and_hung.py: `test_a_frozen_owner_of_an_array_on_demand_is_ended`.
