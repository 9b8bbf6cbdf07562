# A pod that read a large field stood still while another recovered

**Found by** independent testing of the core, by a model.

**How it showed.** A pod took none of its 20 local supersteps during a recovery of 20 s.

**Cause.** A round withheld a field that was dear to copy, so the dead owner's partner had nothing to answer from.

**Fix.** In a protected job of several pods, a field is published with each boundary outside its advances, as an open array is. The clock that decided is gone.

**Cost.** Each advance of an open stencil ends with a copy of its changed fields to the partner, which counts against the log's budget. That holds for all Python and C programs, and for C++ programs that read that kind of cell. The flood model's stencil is closed, and pays nothing.

**Test.** `AnyShape.ALargeFieldIsPublishedWithItsBoundary` in `tests/stencil/any_shape_test.cpp`.
