# A plain `break` ran its superstep again, and work on files then failed the resume

**Found by** independent testing of a fix, by a model.

**How it showed.** `os.mkdir` or `os.remove` before a `break` failed a later resume, and a child process appended twice. `cd084d8`
was right.

**Cause.** The [fix for stores before a `break`](python-break-forgets-what-its-superstep-stored.md) ran every such superstep
again.

**Fix.** It runs again only if the way out stores into an object or a global, or the body names a function of its file that does.
And in any superstep that runs again, making, removing or renaming what has been so already succeeds.

**Cost.** A store by a function of another file is forgotten, as the manual says of what a called function changes.

**Test.** `test_work_on_files_before_leaving_survives_a_resume` in `tests/languages/test_python_loops.py`.
