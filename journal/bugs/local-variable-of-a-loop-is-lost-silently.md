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
and failed right programs.

## A second attempt for C and C++

A dead value is computed again after a few supersteps, and a timer grows by other amounts in each run. A lost counter does
neither: it grows by the same amounts as at first, from another start. So a probe was linked into the worker library, which
wrote the registers and the whole stack at the end of each superstep. Each program, built with `g++ -O2`, ran under
`polder run` once in peace, and once with its worker killed 30 supersteps after a save. Sixteen supersteps of the replay were
compared, without addresses and Polder's own step ids.

| program | result after the crash | words that change, and differ | of those, with the same increments |
|---|---|---|---|
| a counter, and a sum of doubles | wrong | 1 each | 1 each |
| a generator of random numbers | wrong | 3 | 0 |
| a `std::vector` that grows | wrong | 2 | 0 |
| cells of a vector, a global, a maximum, a flag | wrong | 0 | 0 |
| only states, a lazy table, `particles.cpp` | right | 0 | 0 |
| a timer | right | 4 | 0 |
| a count of bytes for a log line | right | 1 | 1 |
| `pagerank.cpp` | right | 4 | 4 |
| `conjugate_gradients.cpp` | right | 9 | 3 |

The loose rule finds 4 of the 8 wrong programs and fails 4 of the 7 right ones. The strict rule finds 2 and fails 3. The words of
the two examples were not traced. `polder check` found all 8, and passed the four small right ones.

No finer rule over memory can work. The counter and the count of bytes do the same until the loop ends, and differ only in what
the code after it does with the value. A maximum or a flag may have stopped changing long before the save. To tell, that code
must run with the value and without it, with all its effects on files, and that is `polder check`. To restore the words instead
has the same gaps, and would pair a restored length with a vector that was lost. To save the whole process would work, but
not for threads and open files, nor for a resume with a rebuilt program.

## In 0.4.0

For C and C++ this is a rule of the manual, with a one-line cure: [`keep`](../kept-variables.md). [Each save's footprint](../footprints-in-saves.md) catches a variable that shows at once,
and `polder check` finds the rest. The expected failure became two tests: the check finds that program, and with `keep` it is right after a crash.
