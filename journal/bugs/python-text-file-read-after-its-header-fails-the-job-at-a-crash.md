# One crash fails a job that skips a file's header with `next(f)`, or opens its input inside the loop

**Found by** independent testing of the clients, by a model.

**How it showed.** One crash failed a job that had skipped a header with `next`, or opened its input in the loop.

**Cause.** A text file refuses `tell()` after `next`, and a new file has no pickle.

**Fix.** The place is then that of the buffer, less the characters read ahead. A new plain, gzip, bz2 or xz file is opened again
by its name.

**Cost.** Restoring such a place reads the file up to there twice.

**Test.** The cases "text after next", "new file" of `test_a_resume_gives_what_plain_loops_give` in
`tests/languages/test_python_objects.py`.
