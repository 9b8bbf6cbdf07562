# The halo of a sparse array takes a page for each row

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** the clients

**Cause.** A worker that wrote one cell took 560 MiB.

**Fix.** Any change sends the whole halo, and its zeros are written to untouched pages.

**Cost.** None yet: the bug is open.

**Test.** None.

`test_a_halo_of_zeros_takes_no_memory` in `tests/faults/test_bounds.py` is expected to fail.
