# `polder check` passed a program whose arrays differed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A field of unseeded noise was "the same in all three runs".

**Cause.** The agent digested saved pages, margins and all, so a difference in an array could not count. The first run had no
saves at all.

**Fix.** Under the check, each worker gives a digest of every array and state, by name, at the end of every superstep of
every run. Arrays of structs that may have padding are still not compared.

**Cost.** The check is slower for large arrays.

**Test.** `test_check_tells_chance_from_hidden_state` in `tests/faults/test_drill_and_check.py`.
