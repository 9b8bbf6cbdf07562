# A program of the last release called the wrong functions

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** upgrades

**Cause.** With the new library, the README's program failed with "only a superstep may write". The fixes to Zarr had caused
this.

**Fix.** A virtual function was added in the middle of the core's interface, under the same soname.

**Cost.** The soname is `libpolder.so.2`, so the loader names the library that such a program lacks.

**Test.** Programs must be built again.

`test_the_library_has_a_name_that_no_released_program_asks_for` in `tests/install/test_install.py`.
