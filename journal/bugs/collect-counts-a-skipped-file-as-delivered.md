# A round that skips a file counts as a delivery

**Found by** independent testing, by a model.

**How it showed.** A program ran `chmod -R` in each superstep. A large file never left its host, which then died, and the status
was 0.

**Cause.** A change of ctime alone ended a copy, and a round that left a file for later still reported delivery.

**Fix.** If only ctime changes, the copy goes on and its digest is checked at the end. A round that leaves a file behind reports
no delivery.

**Cost.** If a host dies with a file that changed during each of the last rounds, the status is now 1.

**Test.** `AChmodStopsNoCopy` and `AGrowingFileIsSentAsItOnceWas` in `tests/launch/collect_test.cpp`.
