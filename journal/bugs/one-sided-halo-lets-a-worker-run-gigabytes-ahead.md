# A one-sided halo lets a worker run gigabytes ahead

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** the core

**Cause.** A machine with 1 MiB of state took 1,249 MiB.

**Fix.** A seat with no sources may lead its pod by 16,384 rounds, whatever their size.

**Cost.** None yet: the bug is open.

**Test.** None.

`test_a_worker_with_no_sources_waits_for_its_pod` in `tests/faults/test_bounds.py` is expected to fail.
