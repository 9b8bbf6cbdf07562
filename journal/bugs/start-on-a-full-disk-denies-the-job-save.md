# A start on a full disk denied the job save

**Found by** independent testing of the core, by a model.

**How it showed.** Under `--join`, a job halted on full disks, and the same command was given before there was room. Every host
said "There is no job save yet", and its status gave `saved: 0`. The save was whole. A spare said "halted" while the job ran on.

**Cause.** An exception outside the protocol became a halt with no job save, and was published over the last report.

**Fix.** `run_agent` adds the job save that its disk's record names. One of several `--join` machines says that this holds only if
the others have halted. If it knows of no save, it exits with 69.

**Cost.** None.

**Test.** `test_a_start_that_cannot_write_does_not_deny_the_job_save` in `tests/cli/test_cluster_form.py`.
