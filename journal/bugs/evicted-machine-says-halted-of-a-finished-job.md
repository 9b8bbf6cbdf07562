# An evicted machine said that a finished job had halted

**Found by** an independent check of recorded histories against the promises, by a model.

**How it showed.** It exited with 75 and named superstep 30, where the job had finished at 400.

**Cause.** Every way of losing touch ended as a halt.

**Fix.** A machine with no seat that cannot tell how the job stands exits with 69, names no save, and gives its state as
`unknown`. A seated one that hears nobody still exits with 75, since all may be cut off from each other, and says that the others
may have gone on. The checker of histories lost the excuse of `d519ad3`: whoever names a save must name the right one.

**Cost.** A new exit status and a new state.

**Test.** `test_a_spare_that_misses_the_end_claims_nothing_and_exits` in `tests/cli/test_cluster_form.py`.
`test_a_machine_that_returns_from_an_eviction_to_no_job_exits` there expected 75, and expects 69 unless the machine heard of the
stop.
