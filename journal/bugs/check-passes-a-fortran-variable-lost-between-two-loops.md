# `polder check` passes a Fortran variable that is lost between two loops

**Found by** independent testing of the language bindings, by a model.

**How it showed.** The check said that the result is the same, where the same program in C failed.

**Cause.** All Fortran loops have one site, so the check saw one loop, and never restored to the end of the first. So have all calls of `polder_advance` in C.

**Fix.** Under the check, a worker's part of a round carries the offset of the call that opened its loop. Only the picker of rollbacks reads it.

**Cost.** Eight bytes in each message of a round from a worker to its agent.

**Test.** `test_check_finds_a_variable_that_is_lost_between_two_loops` in `tests/languages/test_fortran.py`.

**Rejected.** That offset as the loop's line. Workers compare their sites at each boundary, so two branches that open one loop, or a call that the compiler has doubled, would fail a right program.
