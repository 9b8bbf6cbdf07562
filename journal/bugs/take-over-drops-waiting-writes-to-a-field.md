# A take-over dropped writes that waited for a field

**Found by** independent testing of the stencil library, by a model.

**How it showed.** 72 of 75 adds were in the inherited field, with status 0.

**Cause.** A take-over looked for waiting writes only in the outbox. Those to fields wait in a space of their own.

**Fix.** It refuses such a save, as it does for arrays. The heir may lack the field, so the writes cannot be carried over in general. The save is kept for the old program.

**Cost.** None.

**Test.** `TakeOver.RefusesASaveWithWritesThatWaitForAField` in `tests/stencil/any_shape_test.cpp`.
