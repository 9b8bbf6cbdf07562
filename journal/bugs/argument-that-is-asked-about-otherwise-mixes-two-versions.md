# An argument that is asked about in other ways mixes two versions (open)

**Found by** independent testing, by a model.

**How it showed.** A program took its rate from `getsize`, `lexists` or `isdir` of an argument, which grew or went during a stop.

**Cause.** Only a regular file that is gone gets a stand-in, and `lstat` does not ask the agent.

**Open.** Nothing was tried. The ledger has the first size, and could be compared.

**Test.** `test_an_argument_that_is_only_measured_keeps_its_size` in `tests/faults/test_found_files.py`, an expected failure.
