# Frames had no dates, though the scenario had a start

**Found by** independent testing of the forecast, by a model.

**How it showed.** xarray showed 0, 1800 and 3600.

**Cause.** `time` was always in seconds.

**Fix.** A second coordinate, `date`. To give `time` itself CF's units would have broken every reader that selects by seconds.
In a forecast that 0.3.0 began, the frames from before the upgrade have no date.

**Cost.** Two more small files for each frame.

**Test.** `tests/flood_files/test_other_tools.py`.
