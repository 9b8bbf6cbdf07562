# Many arrays ran out of memory mappings

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** scale and bounds

**Cause.** 65,535 arrays of two sizes failed with "cannot reserve 2 MiB".

**Fix.** Only large buffers were advised against huge pages, and the kernel merges neighbouring mappings only if their advice
agrees.

**Cost.** Every buffer gets the same advice.

**Test.** One system call for each small buffer.

`test_arrays_of_mixed_sizes_share_their_mappings` in `tests/faults/test_bounds.py`.
