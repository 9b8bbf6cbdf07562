# One crash fails a job whose loop has left an unused `np.load` result or `itertuples` row

**Found by** independent testing of the clients, by a model.

**How it showed.** One crash failed a job over an `NpzFile` or a row of `itertuples` that it never used again.

**Cause.** A finalizer's call on a placeholder counted as a use, and a tuple of a lost class broke the whole pickle.

**Fix.** A finalizer may call a placeholder. Such a tuple is lost by itself.

**Cost.** None known.

**Test.** The cases "unused npz", "unused row" of `test_a_resume_gives_what_plain_loops_give` in
`tests/languages/test_python_objects.py`.

**Also.** The `NpzFile` also holds a weak proxy, which had been saved as a copy of its object. Weak references are now surveyed.
