# A pod on two racks never took a spare from a third

**Found by** independent testing of saves, by a model.

**How it showed.** 15 s after a rack had come back, it was idle, and the crash of one keeper halted the job.

**Cause.** A pod looked for spares only while a machine had two seats.

**Fix.** A pod on two domains swaps a machine of a domain that it has twice for a spare that adds one, after 1.5 s. It moves only
at a save, so it never rolls back for that.

**Cost.** One restart of the pod.

**Test.** `test_a_pod_takes_back_a_third_domain` in `tests/cli/test_cluster_form.py`.
