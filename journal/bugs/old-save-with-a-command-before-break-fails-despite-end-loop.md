# A job that ran a command before `break` did not resume with `end_loop()`

**Found by:** independent testing of upgrades, by a model.

**How it showed:** The resume failed, and advised the `end_loop()` that the program had.

**Cause:** The save holds that superstep as an exit, so it runs again, and its command was refused before it could come to `end_loop()`.

**Fix:** The command is left out, and seems to succeed. The superstep's end fails the job, as before, unless it has called `end_loop()`.

**Cost:** None. A plain `fork` still fails there, since its child would run the program's own code.

**Test:** `tests/saves/test_old_exits.py`.
