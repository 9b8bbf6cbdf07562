# Two spellings of a unit made millimetres

**Found by** independent testing of a fix to the readers, by a model.

**How it showed.** A terrain with `Units = "m"` and `UNITS = "m"` was 1,000 times too low, with status 0.

**Cause.** The two attributes were joined into one text.

**Fix.** Each is a statement of its own, and they must agree.

**Cost.** None.

**Test.** `test_a_unit_may_be_given_twice` in `tests/flood_files/test_raster_meaning.py`.
