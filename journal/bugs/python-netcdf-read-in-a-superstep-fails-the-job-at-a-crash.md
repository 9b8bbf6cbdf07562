# One crash or stop fails a job that reads NetCDF with xarray in a superstep

**Found by** independent testing of the clients, by a model.

**How it showed.** One crash failed a job with an `IndexError`, over a Dataset that it never used again.

**Cause.** The Dataset had no pickle, so its list of parts was empty.

**Fix.** It is made from its surveyed parts, and only a part that cannot be made is lost.

**Cost.** None known.

**Test.** The case "netcdf in a superstep" of `test_a_resume_gives_what_plain_loops_give` in
`tests/languages/test_python_objects.py`.
