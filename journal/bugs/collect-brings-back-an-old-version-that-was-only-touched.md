# Touching an old version made it replace the final result

**Found by** independent testing of `--collect`, by a model.

**How it showed.** `touch results/*` on one host, during a resume, took the launcher's copy from hour 8 back to hour 3, with status 0.

**Cause.** An unheard change gave the entry the present run, even if the bytes were the same.

**Fix.** Such an entry keeps its place, but open-ended, so it races with later versions. All are kept, and the status is 1.

**Cost.** A touch cannot be told from a static tool that writes the same bytes again, so neither version can be called the last.

**Test.** `AnOldVersionThatIsTouchedDoesNotWin` in `tests/launch/collect_test.cpp`.

**Not enough.** Keeping the run alone would let that tool's write lose in silence to another host's earlier write of the present run. So an offer also names the run of the touch. `AToolThatRepeatsTheBytesOfAnEarlierRunStillRaces` guards that.
