# An overtopped levee passed up to seven times the weir flow

**Found by** independent testing of the fix for fast flow, by a model.

**How it showed.** 5.26 times the formula, where it had been 2.60.

**Cause.** With shallow water behind it, the brink counted as a steep, even slope.

**Fix.** The [chutes](supercritical-flow-breaks-into-false-surges.md#what-that-cure-broke-lakes-and-crests) tell a crest from a
slope, and it is 2.60 again. [That is still too much.](weir-passes-too-much.md)

**Cost.** As for the chutes.

**Test.** `test_a_crest_is_no_chute` in `tests/flood/test_weir.py`.

**Since 0.4.0** the rule that this entry describes is gone, with the scheme that needed it: see [the full equations](../flood-staggered.md).
