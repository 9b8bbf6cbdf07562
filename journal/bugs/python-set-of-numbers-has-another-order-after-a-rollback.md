# A Python set of integers has another order after a rollback, which changes the result

**Found by** independent testing of the clients, by a model.

**How it showed.** A work list in a set gave other sums after a rollback.

**Cause.** The order, and what `pop()` takes, follow from the set's table, which was built anew.

**Fix.** A survey keeps the table's layout, and `sets.cpp` lays it out again if every member has the hash that it had. No sequence
of public calls can set all of it. The struct is in CPython's headers, and unchecked versions are refused at import. A member that
changes is named by its plain attributes.

**Cost.** 16 bytes for each member, in surveys and saves.

**Test.** The cases "order of a set", "members of a set" of `test_a_resume_gives_what_plain_loops_give` in
`tests/languages/test_python_objects.py`.
