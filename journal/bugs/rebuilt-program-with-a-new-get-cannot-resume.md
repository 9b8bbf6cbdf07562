# A rebuilt program with its first `get` could not resume

**Found by:** independent testing of upgrades, by a model.

**How it showed:** A statically linked program failed in the superstep after its save.

**Cause:** The save lacks the published tiles of types that its program never read.

**Fix:** Workers that start from such a save first publish them, in one more round at each level.

**Cost:** None for other saves.

**Test:** `tests/saves/test_rebuilt_program.py`.

Pods that resume from a halt's saves stand at different places, and take no such round.
