# A resume on more machines gave wrong cells in a stencil with `rest_lasts`

**Found by** independent testing of the stencil library, by a model.

**How it showed.** After a stop, and a resume on six machines for three, 25,944 of 90,000 cells were wrong, with status 0.

**Cause.** Each worker began an advance in the first superstep in which it held cells. For one that got its cells in the hand-over, that was the middle of the advance. Beginning moves the marks of moving cells to step 0, so the true step had none, and all its cells counted as resting.

**Fix.** An advance begins only in its superstep 0. A worker that joins later has no marks, and looks at its cells.

**Cost.** None.

**Test.** `EverySave.ResumesOnOtherSeatsToTheSameBits` in `tests/stencil/same_bits_test.cpp`. It draws each option by itself, and resumes from every save on other seats. 0.4.0 fails 13 of its 40 seeds, one of them with other bits.

**What went wrong first.** The test's first draft missed this bug, since few of its advances had supersteps left after a hand-over. Half of its seeds now take a superstep for each step.
