# A moved rank's earlier write outlasted the replay

**Found by** the test suite. A fix to replayed files had caused it.

**How it showed.** A rank moved to a pod-mate's own disk, and wrote its earlier version of their file there. The job ended with that version, and status 0.

**Cause.** The pod-mate's replay took its own later version for still being there, since the sizes were equal, and wrote into a shadow.

**Fix.** A version is not still there if a pod-mate has changed the file in a later view.

**Cost.** None.

**Test.** `test_survivors_go_on_only_after_a_crash_before_the_writes_and_the_last_file_wins` in `tests/launch/test_result_order.py`.
