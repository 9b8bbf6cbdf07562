# A model that is installed as a package silently loses its slots and closures

**Found by** independent testing of the clients, by a model.

**How it showed.** A model in site-packages counted 299 for 400 after one crash.

**Cause.** Slots and closures were read only for the program's own modules, and any folder ending in `-packages` counted as a
library.

**Fix.** They are read for every class and function. Only a library's globals are left out. A private attribute of a library's
object that has no pickle is no longer passed over in silence.

**Cost.** More entries in a survey.

**Test.** The cases "installed slots", "installed closure" of `test_a_resume_gives_what_plain_loops_give` in
`tests/languages/test_python_objects.py`.
