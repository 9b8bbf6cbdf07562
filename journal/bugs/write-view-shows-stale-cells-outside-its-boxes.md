# A write view showed old values outside its boxes

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** `v[0] = v[1]` through a view that named cell 0 gave 4 for 5.

**Cause.** Only the named boxes of the second buffer were brought up to date, and the rest at the commit.

**Fix.** All of it is, when the view is taken. `overwrite` leaves out only its own boxes.

**Cost.** None for one call. Several `overwrite` calls for parts of a tile copy the parts that the first did not name.

**Test.** `Views.ShowTheTileOutsideTheirBoxes` in `tests/worker/shapes_test.cpp`. The random programs read beside their
boxes.
