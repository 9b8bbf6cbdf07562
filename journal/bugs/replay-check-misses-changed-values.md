# The replay check missed changed values

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** A program that counted in a local variable ended with 0 and a wrong sum: in one cell of a large tile, in
structs, and on the machine that crashed.

**Cause.** It sampled 32 pages of a tile, touched or not, and skipped structs. Footprints stayed on the machine that made them.

**Fix.** A footprint covers every page, by digests that are renewed only where a page may have changed. Such a whole one is
taken as often as 0.5% of a worker's time allows, and samples fill the gaps. Structs are compared if the compiler or NumPy
says that they have no padding. States of structs are left out in a job with a stencil: the flood model's survey takes in
resting cells, of which a replay steps others, so it would have failed right forecasts.

Footprints now go to the seat's partner, which hands the newest to whoever fills the seat next
(`src/protocol/observations/footprint_trails.hpp`). Nothing waits for them. One counts only once every worker of the seat has
been heard from a later position, since it may rest on an observed value that the partner does not yet have. A worker also
leaves one in the first superstep after each save.

**Cost.** Up to 0.5% of each worker's time, and some 32 bytes for each touched page. Up to 20 small letters a second from each
seat to its partner while the pod is at ease.

**Test.** `Replay.FailsIfOneCellOfALargeArrayDiffers` and `Replay.ComparesStructsButNotTheirPadding` in
`tests/worker/replay_check_test.cpp`, and `test_a_replay_that_differs_only_on_the_lost_machine_fails` in
`tests/faults/test_semantics.py`. The script's three cases are in Python, so
[the check of variables](local-variable-of-a-loop-is-lost-silently.md) fails them first.

**Limits.** Only what the first run computed after the save can be compared. A machine that is lost within about 50 ms or two
supersteps of a save has sent nothing of that, and a resume from disks has no footprints.

**In 0.4.0** [each save carries a footprint](../footprints-in-saves.md), so a resume, a drain and an early crash are compared too.
