# A fixed program that ends sooner than the failed run had got never prints its result

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** a solver fails at superstep 300, past its job save. The fix is resumed with `--accept-changed-program`, and converges at
200. That is what the flag is for. Expected: the line `total 200`. Got no output at all, status 0, and a finished job whose save is deleted.

**Cause,** at `cd084d8`: src/protocol/lifecycle/planner.cpp:147 keeps `printed` for a changed program, so whatever it prints in those rounds
is dropped (read). Only `take_over` allows for that.

**Open.** Nothing has been tried, and the cause is from reading. The idea: after an accepted change, print again from the save, and say so.
Otherwise the lines up to `printed` also show the old program's values. `--accept-changed-inputs` is the same.

**Test:** none yet.
