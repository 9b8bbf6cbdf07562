# A corner of the grid passed for a breach

**Found by** the tests of greatest speeds, at their first run after [the fix for breaches](breach-passes-too-much.md). That fix had caused it.

**How it showed.** A steady river was 7% too slow in the corner cells of its outflow edge.

**Cause.** The walls around the grid passed for the banks of a diagonal gap.

**Fix.** A gap must lead on for as far as it is wide, without meeting such a wall.

**Cost.** A breach that is nearer to the grid's edge, or to a hole in the terrain, was not seen [until a later fix](breach-near-nodata-or-the-edge-passes-too-much.md).

**Test.** `test_a_steady_river_has_mannings_speed_in_every_cell` in `tests/flood_files/test_warnings.py`.

**Since 0.4.0** the rule that this entry describes is gone, with the scheme that needed it: see [the full equations](../flood-staggered.md).
