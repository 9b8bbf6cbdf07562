# Two slow ranks were ended in turn for ever

**Found by** independent testing of the core, by a model.

**How it showed.** Two ranks of a pod outlasted `--hung-after`, one step apart. A job of 9 s had 19 rollbacks after 75 s.

**Cause.** A view remembered one casualty, so each hang erased the other's second try.

**Fix.** A view keeps a list, and a hang stays on it until the pod's base has passed its place (`casualties.hpp`). While a second try runs, no worker of its pod is ended.

**Cost.** A worker that really hangs beside a second try is noticed only after that try.

**Test.** tests/faults/test_slow_and_hung.py: `test_two_slow_ranks_do_not_end_each_others_second_try`. `SickMachine.RemembersAHangThroughOtherSymptoms`.
