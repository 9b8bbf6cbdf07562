# An upgrade stranded a forecast whose input is now refused

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** upgrades

**Cause.** The stricter readers asked for a line of scenario, and the resume then refused the scenario because it had
changed. The new refusals had caused this.

**Fix.** A save holds one digest of the whole scenario.

**Cost.** If the digest differs, the resume tries those of the scenario without each set of such statements
(`apps/flood/input/statements.cpp`), up to 5,000. Units and places of rasters have digests of their own, so those still
cannot change. A series that a later release reads otherwise is taken as changed rows, with a message.

**Test.** None, unless the scenario has changed.

`test_a_resume_may_say_more_of_how_to_read_a_file` in `tests/flood_files/test_daily_cycle.py`.
