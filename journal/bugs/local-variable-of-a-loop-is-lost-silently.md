# A variable that a loop changed gave a wrong result after a crash

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** `total += step.number` gave 79610 for 79800, and status 0.

**Cause.** The loop goes on where it was, and variables start afresh.

**Fix.** In Python, `python/polder/statement.py` finds in the bytecode which variables a `for` statement changes and may read
again. That gives a warning when the loop starts, and fails the job once a rollback has left supersteps out. It is no refusal
at once, because such a program is right as long as nothing fails. Scratch buffers are told by their plain stores, and names
that start with `_` are left alone. Under `polder check` it stands back, so that the check can name what differs.

To save the variables was weighed. It would work for numbers, but not for iterators, open files or what a called function
changes, and so would blur the rule.

**Cost.** The analysis of each `for` statement, once. A timer or a cache that a loop changes needs a name with `_`.

**Test.** `test_a_resume_refuses_a_variable_that_it_has_lost` and `test_a_variable_that_would_be_lost_is_named_at_once` in
`tests/languages/test_python_loops.py`.

**Still open** for C and C++, and for what a called Python function changes, if the value reaches no array or state before
the loop ends. [Comparing stack frames](../replay-checks.md#a-local-variable-that-shows-only-at-the-end) was tried earlier,
and failed right programs. No new attempt was built. A worker's stack holds addresses, clocks and dead values beside the
variable, a `std::vector` is not on it at all, and an optimized build has no record of which word is what. So any rule over
those bytes either misses the variable or fails right programs. `polder check` runs the program both ways instead.
`tests/faults/test_semantics.py` has the expected failure.
