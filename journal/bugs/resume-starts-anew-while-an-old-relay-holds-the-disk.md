# A resume began anew while an old relay held the saved folder

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The launching machine had left the network. The next launch took empty folders, and ran from 0.

**Cause.** A folder whose claim was locked was passed over.

**Fix.** Claims have no lock: the owner's link and the run's token do its work. If an agent of an earlier run still
holds the folder, the host is refused, with the command that ends it.

**Cost.** None.

**Test.** `AreNotPassedOverForWhatIsLeftOfAnEarlierRun` in `tests/launch/disk_claim_test.cpp`.
