# A slow look at variables fails a rollback past a loop that was left early

**Found by** the test suite, under Python 3.12.

**How it showed.** On a loaded host, `test_a_crash_loses_no_variable[else]` failed by name, for an array that its loop first changes in its second superstep.

**Cause.** The array came to rest after the first superstep. If that look took over 50 ms, there was no time for another, so the value before the `break` was not known.

**Fix.** A loop that may be left by a jump gets full looks in its first three supersteps, like one with inner loops.

**Cost.** Up to nine more full looks for each such loop in the source.

**Test.** `test_slow_looks_leave_no_doubt_of_an_early_change_before_a_return` in `tests/languages/test_python_objects.py`.
