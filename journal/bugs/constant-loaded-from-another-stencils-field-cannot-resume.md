# A constant that was loaded from another stencil's field could not be resumed

**Found by** independent testing of the stencil library, by a model.

**How it showed.** The resume failed with "field 'wind' cannot be used as an array during an advance()".

**Cause.** An advance shut the fields of all stencils. The first load came in `own()`, and the one after the resume inside an advance.

**Fix.** `load` may read other stencils' fields, and an advance's rounds publish those if the program has a constant. A constant that reads its own stencil's field is refused at its first load, since the advance overwrites what a later load would need.

**Cost.** In a job of several pods with two stencils and a constant, each leg waits for the partner to confirm the other's unchanged fields.

**Test.** `Constants` in `tests/stencil/any_shape_test.cpp`.
