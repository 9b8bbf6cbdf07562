# One crash fails a job whose loop has made an `interp1d`, or an object of a class with `_` in its name

**Found by** independent testing of the clients, by a model.

**How it showed.** One crash failed a job whose loop had made an `interp1d`, or a `_Sample`.

**Cause.** A dotted name was looked up with one `getattr`, and never in `__main__`.

**Fix.** Names are resolved as pickle does.

**Cost.** None known.

**Test.** The cases "interpolator", "private keys" of `test_a_resume_gives_what_plain_loops_give` in
`tests/languages/test_python_objects.py`.
