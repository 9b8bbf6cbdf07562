# A plain resume after a halt takes back files that were written before its save, and never writes them again

**Found by** independent testing of MPI programs, by a model.

**How it showed.** After a halt, the same command left 0 of 20 frames, with status 0.

**Cause.** The resume began a new timeline inside the pods' loops, and a fork is noted only by the job's superstep.

**Fix.** A resume from a halt's saves keeps its timeline. That came with the traces, before this was looked at. Where such a resume must differ, as when the observed values are lost, `Notebooks::begin` now refuses and names `--accept-changed-inputs`. No test covers that refusal. A fork for each pod was rejected, since two pods' appends to one file cannot be taken back apart.

**Test.** `test_a_resume_after_a_halt_keeps_what_pods_wrote_before_their_saves` in `tests/mpi/test_mpi_ordeals.py`.
