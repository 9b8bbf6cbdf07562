# A constant that was loaded from an array was zero after a resume

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** A total of about 220000 for 320000. Long advances failed without any fault.

**Cause.** `load` was called while the save was being restored, before arrays could be read, and between the halves of a
swap.

**Fix.** The canvas notes which cells lack their constants. They are loaded in `own`, at the start of a leg, and after its
swap. The replay check leaves constants out.

**Cost.** Loading for a moved cut no longer overlaps the wait for the swap.

**Test.** `Constant.MayBeLoadedFromAnArrayAndAState` in `tests/stencil/promises_test.cpp`.
