# A rack that was cut off said that the job had halted

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** Two hosts said "halted" with no doubt, and the other four finished the job.

**Cause.** Only a machine that heard nobody at all doubted its halt.

**Fix.** Every halt that the store has not confirmed says that it holds only if the others have halted too.

**Cost.** Both sides of a cut that does halt the job may say so.

**Test.** `test_a_rack_that_is_cut_off_does_not_claim_that_the_job_has_halted` in `tests/faults/test_cuts.py`.
