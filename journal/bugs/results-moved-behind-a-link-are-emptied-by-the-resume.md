# Results that were moved, with a link left in their place, were emptied by the resume

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A stopped job's `out` was moved to a larger disk and linked. The resume ended with status 0, and its table had only the head and the rows after the save.

**Cause.** Notes go by names with all links resolved. The table had a new such name, without notes, so the way back opened it for writing.

**Fix.** When a worker takes up a notebook, other runs' notes are also given to the names to which theirs now lead. A link that the job may have made itself is not followed. Two cases still end in the refusal to empty a file without a note: a move to another mount when the notes lie beside the files, and an old link that is led elsewhere.

**Cost.** At a restart, one look at each noted folder, and at each noted file that was not written in a single superstep.

**Test.** `tests/faults/test_moved_results.py`.
