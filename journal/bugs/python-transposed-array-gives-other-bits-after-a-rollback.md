# A transposed 3-D array comes back in another memory order, so its sums have other bits

**Found by** independent testing of the clients, by a model.

**How it showed.** The mean of a transposed field had other bits after a rollback.

**Cause.** A new array came back in C or Fortran order, and NumPy sums in the order of memory.

**Fix.** Saves hold the strides, and the flag `writeable`.

**Cost.** None known.

**Test.** The case "transposed" of `test_a_resume_gives_what_plain_loops_give` in `tests/languages/test_python_objects.py`.
