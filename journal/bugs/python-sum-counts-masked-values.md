# Python calls dropped the mask of a masked array

**Found by** independent testing of the clients, by a model.

**How it showed.** A sum of rain with one NODATA cell gave -29988 for 9.

**Cause.** `np.asarray` takes the data under the mask. The same line wrapped integers that did not fit, and dropped
imaginary parts.

**Fix.** Reductions leave masked cells out. Other calls, `observe` too, refuse them. Integers must fit their type,
except in sums, which wrap anyway.

**Cost.** One pass over integers that are converted to a narrower type.

**Test.** `test_reductions_leave_out_masked_cells` and `test_a_value_that_would_lose_its_meaning_is_refused` in
`tests/languages/test_python_values.py`.
