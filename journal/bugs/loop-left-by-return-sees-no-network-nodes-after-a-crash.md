# A superstep that had left its loop found no network nodes after a crash

**Found by** independent testing of the stencil library, by a model.

**How it showed.** A gauge read 0 for 30, with status 0, or the worker died of SIGSEGV.

**Cause.** The copy of what `own()` showed had only fields.

**Fix.** It has the box's nodes and values in transit too. An earlier release's save lacks them. It opens unless that superstep reads one, and then asks for `--accept-incomplete-save`.

**Cost.** The first `own()` of a superstep packs the box's network values.

**Test.** `OwnViews.ShowTheSameNetworkAgain`, and the next with a save of 0.4.0, in `tests/stencil/own_views_test.cpp`.
