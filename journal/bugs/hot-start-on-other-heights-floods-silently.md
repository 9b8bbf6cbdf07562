# A hot start on other heights made a flood

**Found by:** independent testing of the forecast, by a model.

**How it showed:** A lake whose bed was surveyed 2 m higher put a town 0.75 m under water.

**Cause:** The state had depths and no heights.

**Fix:** The state holds its `ground`. Other heights under water are refused, unless `keep` says whether depths or levels stay. An
older state has no heights to compare.

**Cost:** One more array in `state.zarr`. A block of the final results has another layout, so a save of `cd084d8` from within
their writing may not resume.

**Test:** `tests/flood_files/test_daily_cycle.py`, `test_a_hot_start_on_other_heights_must_say_what_to_keep`.
