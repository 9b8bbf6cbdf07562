# A strand on the bank of a ditch passed nothing

**Found by:** structures held against their formulas, by a model.

**How it showed:** A culvert or a pump of 4 m in a ditch of 4 m passed half its flow if its ends were 1.2 m off the middle, on cells of 2 m.

**Cause:** Strands moved together only before a dike with a far side. One on a bank stayed dry, and kept its share. Each also took its own ground for
the culvert's floor.

**Fix:** They move together before any ground that is 0.3 m above the stated end's, and above a pump's `stop_level`. The floor is that of the stated
ends.

**Cost:** A wide pump with no `stop_level`, whose `from` lies in a small hollow, draws from that hollow alone.

**Test:** `tests/flood_physics/test_culverts.py`.
