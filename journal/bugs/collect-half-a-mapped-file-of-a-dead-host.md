# A file filled through a mapping stays half written if its host dies

**Found by** independent testing, by a model.

**How it showed.** A program filled a mapped file over 3.5 s and closed it. Its host died much later. The launcher kept a copy
from halfway, with status 0.

**Cause.** Writes to a dirty page change no time, and only the last round compares bytes.

**Open.** Nothing was tried. One idea is to keep comparing while the file may be mapped. Another is `fdatasync` before each read,
so that the next write stamps the file, but that fails on tmpfs.

**Cost.** None yet.

**Test.** `test_a_host_that_dies_leaves_no_half_of_a_mapped_file` in `tests/launch/test_collect.py`, an expected failure.
