# A Python loop that is driven by `next()`, `accumulate` or a named `enumerate` gives a wrong result after a rollback

**Found by** independent testing of the clients, by a model.

**How it showed.** `next(levels)` in a plain `for`, `accumulate` and a named `enumerate` gave other sums after a rollback.

**Cause.** The guard looked for three names on two lines, and saw only frames at a `for`.

**Fix.** It now inspects the iterators that hold the loop. It names those with a place, a `next()` in a plain `for`, and a loop
that several lines take from. Their places lie on the interpreter's stack, where nothing can set them. `while next(...)` goes on.

**Cost.** A loop that is primed by one `next()` and continued by another now fails a rollback, also where the result would have
been right.

**Test.** `test_hidden_state_is_named_early_and_fails_a_resume` in `tests/languages/test_python_consumers.py`.
