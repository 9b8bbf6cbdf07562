# A kernel that read beyond its reach gave a wrong result in silence

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** A kernel that read 2 away, with a reach of 1, gave other numbers on 4 machines.

**Cause.** C++ views are unchecked.

**Fix.** Each leg tries the kernel on copies of up to four moving cells, with two sets of values beyond the reach, and fails
the job if the results differ (`src/stencil/reach_check.cpp`). It finds a kernel that does so widely. It can miss one that
does so in a few cells, or more than four cells beyond. Python's views are bounded, and are not tried.

**Cost.** Eight calls of the kernel on one cell in each leg.

**Test.** `Reach.AKernelThatReadsBeyondItFailsInEveryShape` in `tests/stencil/promises_test.cpp`.

**In 0.4.0** `polder check` [tries every cell in every step](../what-check-compares.md#a-stencils-read-beyond-its-reach) (`tests/faults/test_lost_variables.py`).
