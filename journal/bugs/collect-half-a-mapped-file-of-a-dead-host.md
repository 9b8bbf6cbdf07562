# A file filled through a mapping stays half written if its host dies

**Found by** independent testing, by a model.

**How it showed.** A program filled a mapped file over 3.5 s and closed it. Its host died much later. The launcher kept a copy
from halfway, with status 0.

**Cause.** Writes to a dirty page change no time, and only the last round compares bytes.

**Fix.** Before a file is read, its dirty pages are written back, so that the next store stamps it. Where that does not help, as on
tmpfs, or while its stamp is younger than a tick of the file system's clock, the next round compares it with its copy again.

**Cost.** A result is written to the host's disk when it is copied, and not half a minute later. Results on tmpfs are read in every round.
A large mapped file that never rests is now copied only once it does, like one that is rewritten with `write`.

**Test.** `test_a_host_that_dies_leaves_no_half_of_a_mapped_file` in `tests/launch/test_collect.py`, and
`AStoreThroughAMappingIsSentInTheNextRound` in `tests/launch/collect_test.cpp`.
