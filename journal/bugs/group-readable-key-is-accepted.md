# A key that its group could read was accepted

**Found by** reading the code, by a model.

**How it showed.** Anybody in that group could join the job.

**Cause.** Only the bits for all users were checked.

**Fix.** The user's own key must be closed to its group too. Another user's key may be open to its group: a mounted secret is
root's, and can be read in no other way.

**Cost.** Such a key needs `chmod 600` after the upgrade, as the refusal says.

**Test.** `ABadKeyIsExplained` and `AnotherUsersKeyMayBeOpenToItsGroup` in `tests/os/files_test.cpp`.
