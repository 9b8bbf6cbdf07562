# A Python box that ended at -1 was empty

**Found by** independent testing of the clients, by a model.

**How it showed.** A put to `np.s_[1:-1]` did nothing, with no error.

**Cause.** A box's ends are global indices, which may be negative, so it ran from 1 to -1.

**Fix.** A box that ends below 0, below the array and below its own start is refused, and the message gives the index
that was meant. Counting from the back would be ambiguous in arrays with negative bounds.

**Cost.** None.

**Test.** `test_a_value_that_would_lose_its_meaning_is_refused` in `tests/languages/test_python_values.py`.
