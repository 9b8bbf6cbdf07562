# A requeue repeated `--start-over`

**Found by** independent testing of backup, restore and upgrade, by a model.

**How it showed.** A batch script with that flag lost its node. The job finished and was requeued to print its lines, and ran again from 0.

**Cause.** Each start drew a new job for the flag to begin.

**Fix.** Under Slurm, `--dir` notes that job with the allocation's number and count of restarts. The first start of the same command after a restart
spares it.

**Cost.** None.

**Test.** `test_a_start_over_acts_once_in_an_allocation` in `tests/launch/test_other_fleets.py`.
