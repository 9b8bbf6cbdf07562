# Edges, `arrive()`, interior gave other results in pods

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** The manual's recipe gave 64751.43 in shape 6, and 64225.62 in 2x3.

**Cause.** Above the pod, `arrive()` committed the views and landed the inner levels' writes and halos. In a shape of one
level nothing lands before `wait()`.

**Fix.** Views stay open at every level. The inner rounds still land their writes, since other pods and inner loops need
them, but with a log (`src/worker/rounds/early_writes.hpp`). A superstep that uses views has them taken back, and they land
again after its views. To put off the whole `arrive()` until an inner loop opens was weighed, but it would have lost the
overlap, and changed what other pods get.

**Cost.** An `arrive()` above the pod logs what lands from inside, one write at a time, and publishes open arrays with the
pod's rounds.

**Test.** `EdgesThenArrive.*` and `Arrive.AFirstViewAfterItShowsTheLastBoundary` in `tests/worker/shapes_test.cpp`. The
interpreter has the same rule. A Python test had pinned the old behaviour, and now requires the view to last until `wait()`,
and to end there.

A cell that others read and that is written after `arrive()` still shows sooner to pod-mates than to other pods, as `wait()`
is a boundary of the pod.
