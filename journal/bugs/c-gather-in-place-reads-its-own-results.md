# `polder_gather` into its own points gave wrong values

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** A third of the values were wrong in pointer jumping, depending on timing.

**Cause.** A gather reads its points again if a window moves.

**Fix.** The C call copies points that overlap the values.

**Cost.** That copy.

**Test.** `tour_arrays` in `tests/languages/tour.c`.
