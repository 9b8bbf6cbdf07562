# An arriving raster deleted a companion that the job had just written

**Found by** independent testing of `--collect`, by a model.

**How it showed.** With `localhost` among the hosts, 11 to 13 of 300 companions were lost, with status 0.

**Cause.** A companion with no entry was taken for a GIS's, although its notice could still be on the way.

**Fix.** One that has changed since a sharing host came stays.

**Cost.** So does an overview that a GIS makes while the job runs in that very folder, as under `--local`.

**Test.** `ACompanionWhoseNoticeIsLateStays` in `tests/launch/collect_test.cpp`.

**Rejected.** Setting it aside would leave the job's file missing from its name.
