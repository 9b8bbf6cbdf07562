# A stop just as the job starts was ignored

**Found by** independent testing of the launchers, by a model.

**How it showed.** SIGTERM came about 0.1 s before the launcher heard of the start. The job printed all its 3,000 lines, and ended with status 0.

**Cause.** The launcher took a stop before any report said `started` for a halt, and never passed it on. Reports lag behind the job. It then waited for as long as lines kept coming.

**Fix.** The stop is always passed on, and each agent decides whether it has started. A stand-in whose host has placed no agent gives up by itself. The decision is one pure function, `find_ending` in `run_ending.cpp`.

**Cost.** A stop waits up to the cut-off time for hosts that are silent.

**Test.** `test_a_stop_reaches_a_job_whose_start_the_launcher_has_not_heard_of` in `tests/launch/test_endings.py`. `run_ending_test.cpp` plays every order of start, report, stop, outage and finish.

**What is left.** If the connections to most hosts stall within the one round trip between an order and its answer, a stop cannot know of their agents.
