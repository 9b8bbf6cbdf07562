# A large input that a worker handed to a child could be edited unseen

**Found by** independent testing of [the fix for inputs that are slow to check](input-that-is-slow-to-check-changes-unseen.md), by a model. `cd084d8` has it too.

**How it showed.** A worker opened an input, gave it to a filter as standard input, and closed it. After an edit in place the job finished with 188 for 100.

**Cause.** The agent looked for the file only among the descriptors of the process that had opened it.

**Fix.** It also looks among those of that process's descendants.

**Cost.** A look at open inputs reads one more file of `/proc` for each thread, and, for a file that its opener has closed, the descriptors of each child.
Reading those always took 14% of a core beside 32 idle children. A pool that was forked while an input was open has that open too, so an edit in place fails the job
even if the pool never reads it. Independent testing of the fix, by a model, found both.

**Still open.** A child whose opener has ended is nobody's descendant, as after `sh -c 'exec 3<big; cat <&3 &'`. Looking through the opener's process group
found it, and was dropped: workers share the group of whatever launched the job, so a feed that the same script started would have passed for a reader.

**Test.** `test_an_input_that_is_handed_to_a_child_is_watched` in `tests/faults/test_opening_inputs.py`. Its third case is expected to fail.

**Closed in 0.4.0** by [checking inputs as files](../inputs-are-checked-as-files.md). Nobody looks for readers any more, and the third case passes.
