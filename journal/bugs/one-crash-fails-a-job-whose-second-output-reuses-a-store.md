# One crash failed a job whose second `Output` reuses a store

**Found by** independent testing of a fix, by a model. That fix had caused it.

**How it showed.** The replay of the first output's writes said that its frames were gone.

**Cause.** [The check of earlier frames](resume-within-a-zarr-write-publishes-lost-frames.md) also ran for writes that this run had finished.

**Fix.** It passes over those.

**Cost.** None.

**Test.** Its script in `tests/open_bugs`, which must pass.
