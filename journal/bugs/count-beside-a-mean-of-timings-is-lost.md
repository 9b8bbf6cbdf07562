# A count beside a mean of timings was lost, and a median beside another timing failed the resume

**Found by** independent testing of [the fix for means of timings](mean-and-worst-timing-on-one-line-refuse-the-resume.md), by a model. That fix had caused the first half.

**How it showed.** After a resume, `steps, mean = len(times), sum(times) / len(times)` gave 21 steps for 30, with status 0.
`best, median = min(times), sorted(times)[len(times) // 2]` was refused as hidden state.

**Cause.** A `/` anywhere on a line excused every `len` on it, and nothing else did.

**Fix.** On a line that sets several variables, each `len` is judged by itself: it is no count if it is a divisor, or lies in a quotient or subscript that has the list too,
or in a condition beside such a one. The first form excused any quotient or index, and no condition. Independent testing of it, by a model, showed that it lost
`levels[len(times)]`, and refused a mean with `if len(times) else 0`. The second form lost `len(times) or 1` and refused `len(times) / total`, so `or` is no condition,
and a quotient with no constant passes for a rate. `total / len(times)` passes for a mean, even if `total` is no timing.

**Cost.** The first program fails its resume, and the message names the list.

**Test.** Ten rows of `test_a_variable_that_would_be_lost_is_named_at_once` in `tests/languages/test_python_loops.py`. Two of them failed without the fix, and three with its first form.
