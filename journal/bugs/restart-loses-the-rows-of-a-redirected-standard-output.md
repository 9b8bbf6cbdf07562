# A restart emptied the file of a redirected standard output

**Found by** independent testing of the core, by a model. 0.4.0 loses the rows too.

**How it showed.** A program called `freopen` on `stdout` before its loop. After one crash the saved rows were gone, with status 0.

**Cause.** Standard streams were never led from a shadow to their file, since a shell may have opened them for several processes. So the way back emptied the file itself.

**Fix.** A standard stream that the worker's own process has opened, by `freopen` or `dup2`, counts as any other stream. [One way is left](restart-empties-a-standard-stream-that-went-through-dup.md).

**Cost.** None.

**Test.** `test_a_redirected_standard_output_goes_on_from_a_save`.
