# Python cut off and swapped the fields of records

**Found by** independent testing of the Python interface and Zarr, by a model.

**How it showed.** An id of 2^33+5 became 5, fields in another order were swapped, texts were cut, and a list of masked arrays was
summed with its fill values.

**Cause.** Only plain integers were checked, and only an outermost mask.

**Fix.** `python/polder/values.py` converts field by field and by name, checks texts, truth values and the range of floats, and
looks for masks in lists.

**Cost.** Records that are given as tuples convert more slowly. A number other than 0 no longer stands for a record.

**Test.** `test_records_go_by_the_names_of_their_fields` and the table `REFUSED` in `tests/languages/test_python_values.py`.
