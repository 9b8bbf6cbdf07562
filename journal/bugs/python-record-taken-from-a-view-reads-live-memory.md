# A record from a Python view went on reading the tile

**Found by** independent testing of the Python interface and Zarr, by a model.

**How it showed.** `now[i]` showed a later write after its superstep, with status 0.

**Cause.** A `np.void` points into its array, and is neither an array nor tracked by the collector.

**Fix.** When a view of records expires, each such record gets a copy of its bytes (`python/binding/records.hpp`).

**Cost.** For arrays of records, a look at all variables at each boundary, and at all objects if something else refers to a view.

**Test.** `test_a_record_from_a_view_keeps_its_value` in `tests/languages/test_python_values.py`.
