# A hot start that is stopped as it begins still needed its state

**Found by:** independent testing of the forecast, by a model.

**How it showed:** The job save of superstep 1 could not resume once the state was deleted.

**Cause:** The scenario's outline is shared at a boundary of the job, before the water is read.

**Fix:** A run whose scenario or `--set` mentions `initial_state` shares no outline, so its first superstep loads the water. A job of 0.4.0 has
that boundary in its saves, so a worker first asks whether its save declares an outline. Holding a save off was weighed, but the protocol
counts on those at fixed intervals.

**Cost:** All workers of a hot start read the scenario, as those of a forecast with structures do. That takes each about 0.2 s, also after a
crash. A save that 0.4.0 took at superstep 1 still needs its state.

**Test:** `tests/flood_files/test_early_stop.py`.
