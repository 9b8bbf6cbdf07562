# An xarray Dataset that was opened from NetCDF silently loses a loop's changes in a rollback

**Found by** independent testing of the clients, by a model.

**How it showed.** A variable of an opened Dataset summed to 1232 for 1600 after one crash.

**Cause.** A container was known only by its pickle. This one holds a lock, and the error counted as "no parts".

**Fix.** A container's attributes and slots are surveyed like any others, and its pickle stands only for compiled parts. In that
pickle, a part with no pickle of its own gets an id.

**Cost.** More entries in a survey.

**Test.** The case "opened dataset" of `test_a_resume_gives_what_plain_loops_give` in `tests/languages/test_python_objects.py`.

**Also.** xarray's file manager leads to that library's global cache of open files, so it is left opaque.
