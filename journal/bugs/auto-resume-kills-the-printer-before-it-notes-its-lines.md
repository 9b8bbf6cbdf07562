# An automatic resume killed its earlier run's printer before that had noted its lines

**Found by** independent testing of recent fixes, by a model.

**How it showed.** At 50 lines a second, one or two came twice in 3 of 8 outages of ssh.

**Cause.** The relay meant to wait for the printer. But it read a single machine's status, in which `live` is never set, so it killed at once.

**Fix.** It reads the merged status, as its other kill does. No line came twice in 16 outages.

**Cost.** None.

**Test.** None that always fails without the fix, since it is a race. `test_an_automatic_resume_outlasts_an_outage_and_ends_its_own_run` still allows the repeats of a printer's successor.
