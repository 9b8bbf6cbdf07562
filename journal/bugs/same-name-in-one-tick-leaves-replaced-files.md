# Hosts that wrote one name at the same instant failed a sound job

**Found by** independent testing of `--collect`, by a model. The fixes for [moved](finished-rerun-overwrites-a-file-moved-into-results.md) and
[removed](removed-result-comes-back-stale.md) results had caused it.

**How it showed.** Three ranks wrote one name, with different sizes, in one tick of the clock. The status was 1, and each rerun added `.polder-replaced-*` files.

**Cause.** The last to arrive won the tie. To each loser, a copy with its own time and another size looked damaged, so the hosts replaced each other's files again.

**Fix.** A file that replaces one of the same time and another size is stamped a nanosecond later. Every check then takes it for the later one.

**Cost.** One more sync for such a file. It also counts as later than its own original: until it is written again, a `chmod` on the host does not reach the
copy, and damage that keeps the copy's time is taken for an edit. A folder with [coarser times](whole-second-times-fail-a-sound-collect.md) loses the nanosecond.

**Test.** `OfVersionsWithOneTimeNoneIsLacking` in `tests/launch/collect_test.cpp`.
