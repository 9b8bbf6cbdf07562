# With NumPy 2, a rollback silently loses what a loop has done to an array

**Found by** independent testing of the clients, by a model.

**How it showed.** With NumPy 2, one crash lost what a loop had done to a plain array, and `job.array` failed.

**Cause.** pybind11 before 2.12 reads a dtype's size and fields where NumPy 1 had them, so every array had 0 bytes. The bytecode
and the frames of Python 3.12 to 3.14 differ from those of 3.11, too.

**Fix.** The binding asks Python for both (`dtypes.hpp`). `statement.py` knows the newer bytecode, and `import polder` refuses
versions that nobody has checked. A save that 0.4.0 took lacks its arrays, so under NumPy 2 it needs `--accept-incomplete-save`.

**Cost.** One look-up of an attribute for each array.

**Test.** All of `tests/languages/test_python*.py`, run with conda-forge's Python 3.10 to 3.14 and NumPy 2. CI has only Debian's
NumPy 1, and runs `test_an_unknown_version_is_refused_at_import` in `tests/languages/test_python_objects.py`.

**Also.** On 3.14, a `RecursionError` inside the test for a pickle passed for "has none" and spoilt the save. It is now passed on.
