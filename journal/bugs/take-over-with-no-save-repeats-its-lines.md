# A run that had taken over and made no save repeated its lines

**Found by** reading the code, by a model.

**How it showed.** A changed program took a save over, printed 20 to 34, and was interrupted. Its resume, with no flag, printed from 20.

**Cause.** A take-over let as many rounds pass idle as had been printed beyond the save, taking them for the predecessor's. An accepted change prints
again from the save, so they could only be its own.

**Fix.** No take-over has idle rounds any more. Those in the journal of a save of cd084d8 are still replayed.

**Cost.** None.

**Left.** No test makes a journal with idle rounds any more.

**Test.** `test_a_take_over_that_made_no_save_repeats_no_line` in `tests/cli/test_resumed_lines.py`.
