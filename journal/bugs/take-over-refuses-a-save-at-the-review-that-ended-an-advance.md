# A take-over refused a save at the review that had ended an advance

**Found by** independent testing of the stencil library, by a model.

**How it showed.** `advance_of` said that the save was from another stencil.

**Cause.** It matched the course by the saved loop's count, which the review had cut short.

**Fix.** A loop that has ended at one of the course's reviews matches too, and `Advanced::was_ended` says so.

**Cost.** None.

**Test.** `TakeOver.TellsThatAReviewHasEndedTheAdvance` in `tests/stencil/any_shape_test.cpp`.
