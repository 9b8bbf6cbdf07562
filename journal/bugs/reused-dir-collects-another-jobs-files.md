# A new job in a --dir that was used before collects what other jobs left on the hosts (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: Three jobs with `--collect results`: in --dir job, what-if and job again, with other arguments.
The results are moved away on the launching machine after each. No fault. Expected, and what came: Tuesday's 2 frames. Got those,
and frames 2 to 4 of the dam-break run, with status 0.

**Cause.** By reading: The ledger is keyed by --dir and folder, not by job (src/cli/remote/file_sender.cpp:44), and `open_ledger`
(:82) lists what was there only the first time ever.

**Fix.** None yet. An idea: Close the ledger when a job has finished and its last round left nothing, and take a new baseline at
the next start.

**Cost.** None.

**Test.** An expected failure in `tests/launch/test_open_bugs.py`.
