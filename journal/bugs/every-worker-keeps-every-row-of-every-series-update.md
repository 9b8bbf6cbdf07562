# Every worker kept every row of every update

**Found by:** independent testing of the forecast, by a model.

**How it showed:** Each grew from 23 to about 300 MB.

**Cause:** All ranks held the whole history.

**Fix:** Only rank 0 does, for `forcing_used.csv`. The others keep the rows in force, and ended with 44 MB.

**Test:** `Deliveries` in `tests/flood_core`.

Rank 0 still grows with that file: it had 380 MB beside a file of 111 MB. `--check` counts neither.
