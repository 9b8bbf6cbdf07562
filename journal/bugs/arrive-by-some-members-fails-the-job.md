# If only some workers of a pod arrived early, the job failed

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** Shape 6 failed with "must run the same loops", and 2x3 ran.

**Cause.** After writes, a member that had split the pod's boundary took a second round, and the others none.

**Fix.** The tally says that some member has split, and all then take that round. It is an empty collective, so no message or
save has a new field.

**Cost.** A few bytes in such a tally.

**Test.** `Arrive.SomeMembersOfAPodMayLeaveItOut` in `tests/worker/shapes_test.cpp`.
