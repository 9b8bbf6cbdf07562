# A process id from another host got a signal

**Found by** reading of the launcher, by a model.

**How it showed.** With a shared `--dir`, a job of another host had finished and left a frozen agent. A new run here killed the
process group of that number.

**Cause.** `take_over` did not compare the report's host with its own.

**Fix.** It passes over machines of other hosts. The run is refused while their folders are locked.

**Cost.** None.

**Test.** `test_process_ids_from_another_host_get_no_signal` in `tests/cli/test_launcher.py`. A first version halted the job, and
passed on the old code too: frozen agents of another host look awake, so that job read as running.
