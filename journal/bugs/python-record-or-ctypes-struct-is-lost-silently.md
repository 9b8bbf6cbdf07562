# A NumPy record, a ctypes struct or a copy-on-write memmap silently loses a loop's changes

**Found by** independent testing of the clients, by a model.

**How it showed.** A clock in a NumPy record, a `ctypes` struct or a copy-on-write map showed 270 for 400.

**Cause.** A record counted as immutable, a struct had only attributes, and every map counted as a file.

**Fix.** A record leads to its array. A struct's bytes are saved, but for its pointers: a change of one fails the rollback by
name. A private map is saved like any array.

**Cost.** Looks read those bytes.

**Test.** The cases "record", "struct", "private map" of `test_a_resume_gives_what_plain_loops_give` in
`tests/languages/test_python_objects.py`.

**Also.** The generated graphs showed that a struct within a struct must lead to the owner of its memory, since its direct base is
another after a restore.
