# `polder drain` said "has left" of a machine that had crashed

**Found by** independent testing of drains, by a model.

**How it showed.** The agent was killed during its drain. The command exited with 0, while the job rolled back.

**Cause.** A free lock and a last report without an ending were taken for a departure.

**Fix.** The report must say that the agent left. Otherwise the command says that it was lost, and exits with 69. If the
machine's folder is gone too, it says that it cannot tell, also with 69. It had said "has left" there (`test_a_drain_does_not_take_a_lost_folder_for_a_departure`).

**Cost.** None.

**Test.** `test_a_drain_does_not_take_a_crash_for_a_departure` in `tests/cli/test_cluster_form.py`.
