# A restart overwrote the saved rows of a program that changes its folder

**Found by** independent testing of the core under random faults, by a model.

**How it showed.** A table stayed open, and each superstep entered a folder of its own. After one crash the later rows stood over the first, with status 0.

**Cause.** A save named the stream from the working folder of the moment, so the way back did not find its place.

**Fix.** Names are absolute. The save also holds the folder in which the program started, for a run that starts elsewhere.

**Cost.** None.

**Test.** `test_a_stream_goes_on_although_the_supersteps_change_their_folder`.
