# A `chmod` in a run without `--collect` makes an old result win

**Found by** reading the code, by a model.

**How it showed.** The mode of an earlier version, or of yesterday's file, was changed on its host during a run without `--collect`. The next collection put that file over the last
version, as the winner.

**Cause.** A file whose time of change lay in that run got the run's place, since a tool might have moved it there.

**Fix.** That time does not count if the name is known to have had the same file before: from the manifest, from the notice of its run, or from an earlier baseline that differs in mode, owner or links.

**Cost.** None. If no earlier launch has collected the folder, a `chmod` of yesterday's file still looks like a tool's `mv`.

**Test.** `TwoHostsTest.AChmodInARunWithoutCollectGivesNoOldFileThatRunsPlace` in `tests/launch/collect_test.cpp`.
