# The replay check missed changed values

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** A program that counted in a local variable ended with 0 and a wrong sum: in one cell of a large tile, in
structs, and on the machine that crashed.

**Cause.** It sampled 32 pages of a tile, touched or not, and skipped structs. Footprints stay on the machine that made them.

**Fix.** A footprint covers every page, by digests that are renewed only where a page may have changed. Such a whole one is
taken as often as 0.5% of a worker's time allows, and samples fill the gaps. Structs are compared if the compiler or NumPy
says that they have no padding. States of structs are left out in a job with a stencil: the flood model's survey takes in
resting cells, of which a replay steps others, so it would have failed right forecasts.

**Cost.** Up to 0.5% of each worker's time, and some 32 bytes for each touched page.

**Test.** `Replay.FailsIfOneCellOfALargeArrayDiffers` and `Replay.ComparesStructsButNotTheirPadding` in
`tests/worker/replay_check_test.cpp`.

**Still open.** A value that differs only on the machine that was lost is not seen, since its footprints went with it. They
would have to travel to the partner, as observed values do, but without holding up rounds. That was not built. The script's
three cases are in Python, so [the check of variables](local-variable-of-a-loop-is-lost-silently.md) fails them first.
`tests/faults/test_semantics.py` has the expected failure.
