# An open input that was edited and lost its name changed unseen

**Found by** independent testing of [the fix for moved inputs](open-input-that-is-moved-changes-unseen.md), by a model.

**How it showed.** An input that was edited and at once deleted or replaced gave 111 for 60, with status 0.

**Cause.** The agent followed the file's new name, and it had none.

**Fix.** It reads through the worker's own descriptor.

**Cost.** A machine reads an open input once more after it was deleted or replaced.

**Still open** if no descriptor is left by the next check: the worker has closed the file, or only maps it. Reading through a mapping takes a privilege.

**Test.** `test_an_open_input_is_checked_after_it_has_lost_its_name` in `tests/faults/test_unseen_changes.py`, with an expected failure for a bare mapping.

**Closed in 0.4.0** by [checking inputs as files](../inputs-are-checked-as-files.md). The agent reads through a descriptor of its own, and the expected failure passes.
