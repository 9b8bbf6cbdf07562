# An array that one inner loop fills, and that is cleared before the next, is lost silently

**Found by** independent testing of the clients, by a model.

**How it showed.** An array that an inner loop filled, and the outer one cleared, gave 0 for 20000 after a stop.

**Cause.** It had never changed, so it rested, and both full surveys around the change saw zeros.

**Fix.** The edges of all loops, and the supersteps of a loop with inner loops, now read everything but read-only arrays. So does
a `return`, after which a change that a quick survey missed fails the rollback by name.

**Cost.** A superstep with an inner loop took about 20 µs beside constant data. This made it 240 ms beside a writeable GiB,
and 110 ms beside 100,000 dicts (`bench/languages/variables.py array`, and `objects`). So the kernel now reports writes to large
resting arrays (`write_watch.cpp`), which gives 45 µs. Full surveys still read them. Before Linux 6.7, where `userfaultfd` is
forbidden, and for dicts, the cost remains, and a warning names the variable. `mprotect` would fail a `read` into the array.

**Test.** `test_an_accumulator_that_is_cleared_after_its_loop_is_restored` in `tests/languages/test_python_objects.py`.

**Also.** An array that was read-only at every look was trusted, although a view of it may be writeable. Now a small one is read, and the kernel reports on a large one.
Only without that report does the flag count. The one other way is to read all of it at each inner loop, at the 240 ms above, and the manual offers the flag as the program's promise that spares this.
