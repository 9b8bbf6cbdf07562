# A job that was said to have halted ran on

**Found by** independent testing of the launchers, by a model.

**How it showed.** ssh stalled as the job started, and a stop came meanwhile. The launcher exited with 75, and the job went on stepping.

**Cause.** The launcher took a stop before any report said `started` for a halt, and never passed it on. Reports lag behind the job. Nor did it check that its kill had arrived.

**Fix.** As for [the stop that was ignored](stop-as-the-job-starts-is-ignored-and-the-job-finishes.md). A halt that only a machine without a seat reports does not end a stop, and a second Ctrl-C that misses most hosts gives status 69.

**Cost.** The same.

**Test.** `test_a_stop_reaches_a_job_whose_start_the_launcher_has_not_heard_of` in `tests/launch/test_endings.py`. `run_ending_test.cpp` plays every order of start, report, stop, outage and finish.
