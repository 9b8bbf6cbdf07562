# The program's own subclass of `DataFrame` silently loses a loop's changes

**Found by** independent testing of the clients, by a model.

**How it showed.** The program's subclass of `DataFrame` summed to 879 for 1200.

**Cause.** A class of the program was never taken for a library's container.

**Fix.** All base classes decide, and the attributes are read as well.

**Cost.** None known.

**Test.** The case "subclass of a table" of `test_a_resume_gives_what_plain_loops_give` in
`tests/languages/test_python_objects.py`.
