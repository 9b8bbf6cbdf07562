# An expired Python view passed for an empty array

**Found by** independent testing of the clients, by a model.

**How it showed.** `np.count_nonzero` gave 0 for 36 wet cells, and `np.savetxt` wrote an empty file.

**Cause.** An expired view was an array with no cells, and only arithmetic raised.

**Fix.** The object changes to a type that is no array, and raises at every use (`python/binding/expiry.cpp`). A
subclass of `ndarray` would not do, since NumPy reads those without asking. The first try lacked `__array_function__`,
and `np.array_equal` swallowed the error and answered False.

**Cost.** None that was measured.

**Test.** `test_every_use_of_an_expired_variable_raises` in `tests/languages/test_python_values.py`.
