# With `settle_before` and no record, resting cells were never counted

**Found by** independent testing of the stencil library, by a model.

**How it showed.** A kernel's maximum was 686 or 670, by the shape, for 1198.

**Cause.** Resting cells were stepped once only for records or for `settle`.

**Fix.** Also for `settle_before`.

**Cost.** That one step.

**Test.** `AnyShape.CellsThatRestAreCountedOnceAlsoWithSettleBefore` in `tests/stencil/any_shape_test.cpp`.
