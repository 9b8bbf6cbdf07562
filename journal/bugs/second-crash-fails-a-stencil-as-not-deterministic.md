# A second crash failed a forecast as "not deterministic"

**Open.** It has no test yet, since timing decides.

**Found by** the promise checker, with seed 90019 and `--program flood`, at `f3d51cc9`.

**How it showed.** Pod 1 lost a machine, and its other two kept their state. The pod then saved. Three seconds later one of those two was drained and the other killed, so the whole pod rolled back.
A rank on the first crash's replacement failed the job with status 1: its replay had left other values in the stencil library's own state.

**Cause.** Not known.
