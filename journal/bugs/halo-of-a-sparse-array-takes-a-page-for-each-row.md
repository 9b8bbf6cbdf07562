# The halo of a sparse array took a page for each row

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** A worker that wrote one cell took 560 MiB.

**Cause.** Any change sends the whole halo, and its zeros were written to untouched pages.

**Fix.** A sparse tile passes over a put of zeros into pages that were never touched, whether a halo, a transfer or a program
sends it. The script's workers took 41 MiB. The whole halo is still sent.

**Cost.** A look at the values of each put into a tile that is not dense, up to the first that is not zero.

**Test.** `test_a_halo_of_zeros_takes_no_memory` in `tests/faults/test_bounds.py`.
