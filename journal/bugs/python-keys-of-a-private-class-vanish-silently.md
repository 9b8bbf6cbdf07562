# Keys and set members of a class with `_` in its name vanish silently in a rollback

**Found by** independent testing of the clients, by a model.

**How it showed.** A set of 400 `_Cell`s had 314 after one crash.

**Cause.** No surveyed name led to the class, so all keys became one placeholder, which had a hash.

**Fix.** Such a class is found by its name (`constants.py`). A new container with a lost key is lost as a whole, and the hash of
such a key counts as a use.

**Cost.** None known.

**Test.** The cases "private keys", "private enum" of `test_a_resume_gives_what_plain_loops_give` in
`tests/languages/test_python_objects.py`.
