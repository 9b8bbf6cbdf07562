# Every long superstep was taken for a hang

**Found by** independent testing of the core, by a model.

**How it showed.** All four equally long supersteps of a job ran twice.

**Cause.** The first stretch in a view was taken for the workers' start. After a recent save that is the second try, whose length was thus never learned.

**Fix.** A second try always counts as a superstep.

**Cost.** If a slow start is ended as hung, its length raises the limit for the rest of the run.

**Test.** tests/faults/test_slow_and_hung.py: `test_only_the_first_of_equally_long_supersteps_is_ended`.
