# A forecast with six series that needed a statement could not be upgraded

**Found by:** independent testing of upgrades, by a model.

**How it showed:** With the offered lines pasted, the scenario counted as changed, and no release could resume it.

**Cause:** The save has only a digest of its scenario. The search for the old text dropped one statement at a time, and gave up before it came to the original.

**Fix:** It begins with the likeliest texts: without the statements that a file cannot be read without, and without all. Like files then vary together, and each alone.

**Cost:** A changed scenario is refused after up to 20,000 texts, from 5,000.

**Test:** `tests/flood/test_old_readings.py`.

Workers cannot reach the job's copy of the old scenario, so this is still a search with a limit.
