# `polder check` passed a program whose arrays differed

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** the operator's tools

**Cause.** A field of unseeded noise was "the same in all three runs".

**Fix.** The agent digested saved pages, margins and all, so a difference in an array could not count. The first run had no
saves at all.

**Cost.** Under the check, each worker gives a digest of every array and state, by name, at the end of every superstep of
every run. Arrays of structs that may have padding are still not compared.

**Test.** The check is slower for large arrays.

`test_check_tells_chance_from_hidden_state` in `tests/faults/test_drill_and_check.py`.
