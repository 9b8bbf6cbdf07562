# Each new part of an input cost more than the last

**Found by** independent testing, by a model.

**How it showed.** With 600,000 parts a superstep went from 35 to 165 ms, and a part took 350 bytes.

**Cause.** Each addition walked all parts ever heard of, which were held in two trees and copied for each save.

**Fix.** Parts are held once, in a sorted vector with a small tree of recent ones, and only news is walked. Left as it
was: each batch stays in the store until the run ends, and a newcomer lists them all.

**Cost.** None.

**Test.** `HoldsAMillionPartsThatComeOneByOne` in `tests/agent/input_checker_test.cpp`. It uses the new types, so only
the script was seen to fail before.
