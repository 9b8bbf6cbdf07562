# A plain `break` ran its superstep again, and work on files then failed the resume

**Found by** independent testing of a fix, by a model.

**How it showed.** `os.mkdir` or `os.remove` before a `break` failed a later resume, and a child process appended twice. `cd084d8`
was right.

**Cause.** The [fix for stores before a `break`](python-break-forgets-what-its-superstep-stored.md) ran every such superstep
again.

**Fix.** It runs again only if the way out stores into an object or a global, or the body can reach a function of the program that does.
And in any superstep that runs again, making, removing or renaming what has been so already succeeds.

**Cost.** At first only functions of the same file counted, and [other stores were forgotten](python-break-forgets-stores-of-other-files.md).

**Test.** `test_work_on_files_before_leaving_survives_a_resume` in `tests/languages/test_python_loops.py`.
