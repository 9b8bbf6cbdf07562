# A broken connection while the results folder is absent gives status 1

**Found by** independent testing, by a model.

**How it showed.** The program had removed `results` for a while when an ssh connection was dialled again. The job ended with
status 1, with all files there.

**Cause.** The new relay took the missing folder for a lost disk and renamed the ledger, so the debt under the old name stayed.

**Fix.** A relay that finds its agent running assumes no loss.

**Cost.** None.

**Test.** `AFolderThatIsAbsentWhileTheAgentRunsIsNoLoss` in `tests/launch/collect_test.cpp`.
