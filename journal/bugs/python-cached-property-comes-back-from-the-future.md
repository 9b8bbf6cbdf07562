# After a rollback, an object has attributes that it gained only later, such as a `cached_property`

**Found by** independent testing of the clients, by a model.

**How it showed.** After a rollback, a `cached_property` had a value from later in its superstep.

**Cause.** A new object was pickled as it was at the save, and nothing deleted what it had gained since the survey.

**Fix.** An object is made from the survey alone. One whose class has its own pickling loses the attributes that the survey did
not see. The order of attributes is restored too.

**Cost.** None known.

**Test.** `test_no_attribute_comes_back_from_later_in_its_superstep` in `tests/languages/test_python_objects.py`.
