# An open input that was moved changed unseen

**Found by** independent testing of changed inputs, by a model.

**How it showed.** Workers had mapped an input, which was renamed and edited in place. The result was 111 for 60, with status 0.

**Cause.** Open files were checked by their first name, and one that had left it passed for unchanged.

**Fix.** The agent follows such a file to where the worker's descriptors and mappings now lead. To hold a descriptor of its own for each could use them all up.

**Cost.** An open input is read once more after it was moved.

**Test.** `test_an_open_input_is_followed_to_its_new_name` in `tests/faults/test_unseen_changes.py`.
