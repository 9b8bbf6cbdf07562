# Wrappers of an expired Python view read live memory

**Found by** independent testing of the clients, by a model.

**How it showed.** A masked array, a `memoryview` or a sliding window that was kept past its superstep summed to 90 for
10.

**Cause.** Only slices were counted. These wrappers hold the view itself, and a pointer of their own.

**Fix.** At a boundary they are looked for among the collector's young objects. Those that variables hold expire, as
slices do, and any other ends the job. Counting references to the view, as the report proposed, would refuse programs
that keep a view in a list or an attribute, which the manual allows. Pointers in compiled code stay unchecked.

**Cost.** A look at Python's youngest generation at each boundary at which something still holds a view, and at all
objects after a collection.

**Test.** `test_a_wrapper_that_is_kept_ends_the_job` and `test_every_use_of_an_expired_variable_raises` in
`tests/languages/test_python_values.py`.
