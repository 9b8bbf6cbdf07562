# A constant failed the job if only some pods had arrived early

**Found by** independent testing of the changes since 0.4.0, by a model. No release had it.

**How it showed.** A job with an on-demand array failed, saying that its members ran different collectives.

**Cause.** A worker took one more round if it had withheld an array itself. A pod that arrives early withholds nothing.

**Fix.** All workers take that round at the first constant, if the job has passed a boundary and may read an on-demand array.

**Cost.** At most one more round in a job.

**Test.** `test_a_constant_after_one_pod_arrived_early` in `tests/languages/test_unusual_orders.py`.
