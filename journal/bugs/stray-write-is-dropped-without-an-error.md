# A write outside a view's boxes was dropped in silence

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** A box that was one cell too small gave `1 200 200` for `1 1 200`.

**Cause.** The commit copied over the stray cell. Once that was mended, the next view that named the cell hid it before a
save could look.

**Fix.** The commit copies nothing. A superstep's first writable view compares the two buffers in the cells that it names
anew, and the next save or the job's end reports a difference. A stray write that a remote write or a second call of the same
superstep covers first is still not reported.

**Cost.** A comparison of the newly named cells, for arrays whose views name boxes.

**Test.** `StrayWrite.FailsTheJobThoughOtherViewsNameThatCell` in `tests/worker/replay_check_test.cpp`.
