# A Python program that reads a gzip, zip or unbuffered file reads it from the start after a rollback

**Found by** independent testing of the clients, by a model.

**How it showed.** A gzip, zip or unbuffered file was read from its start after a rollback.

**Cause.** A file was asked for its place only when its own bytes had changed.

**Fix.** Every look asks, also a file that is open for both reading and writing, and an `mmap`.

**Cost.** Some system calls for each open file at each look.

**Test.** The cases "gzip", "zip", "unbuffered", "open for both" of `test_a_resume_gives_what_plain_loops_give` in
`tests/languages/test_python_objects.py`.
