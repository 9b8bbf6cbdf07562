# A keeper that is short of disk is never replaced, and nothing said so

**Found by** independent testing of the core, by a model. **Half of it is open.**

**How it showed.** A spare with 40 MB free took a keeper's seat. Its pod stayed unprotected, and no message said why.

**Cause.** Only the founding read etcd's complaint. The healer invites the same machine again and again, because
`Roster::keepers` goes by the views alone.

**Fix.** An invited machine whose member ends prints the complaint, which names the folder and the room needed. It is invited
ever more rarely, and becomes a keeper once there is room.

**Open.** No other machine takes its place, and no event is written. The protocol must learn that the machine is unfit.
Ending its agent was considered and dropped: without a spare, that would take a working machine from a pod that is unprotected.

**Test.** `Patience.ANewKeeperThatCannotStartSaysWhy` in `tests/control/patience_test.cpp`. The open half has none.
