# A rollback loses changes to a `memoryview` and to a list subclass's slot, and brings a deleted slot back

**Found by** independent testing of the clients, by a model.

**How it showed.** Counts in a `memoryview` and in a slot of a list's subclass were lost, and a deleted slot came back.

**Cause.** Each class had one kind, and all other state counted as unchanged.

**Fix.** Slots are attributes, and are read on top of every kind's items. A `memoryview` leads to the owner of its cells. The same
now covers an enum's attributes, `__class__`, views of dicts, objects in records, a `ContextVar`, and read-only arrays.

**Cost.** A save reads read-only arrays too.

**Test.** The cases "memoryview", "slots of a list" of `test_a_resume_gives_what_plain_loops_give` in
`tests/languages/test_python_objects.py`. Also `tests/languages/test_python_graphs.py`.
