# A keeper that was short of disk was never replaced, and nothing said so

**Found by** independent testing of the core, by a model.

**How it showed.** A spare with 40 MB free took a keeper's seat. Its pod stayed unprotected, and no message said why.

**Cause.** Only the founding read etcd's complaint. The healer invited the same machine again and again, because
`Roster::keepers` went by the views alone.

**Fix.** An invited machine whose member ends prints the complaint, which names the folder and the room needed. After three such starts in a
row it writes that to the store, and to the events as `unfit`. Every machine then chooses the keepers without it, so all three move to the next pod
if its own has no others. A substitute from another pod was dropped: one crash in every pod could then take two keepers. So was ending the agent, which would
take a working machine from an unprotected pod.

**Cost.** About 10 s without protection, and up to three changes of members. The mark lasts as long as the agent's identity.

Where no three other seated machines can keep the store, as in a single pod of three, a spare takes the machine's seat in a planned move, with no rollback.
It returns as a spare. The spares may lack room too, so the pod waits four times as long after each machine that was found unfit. With no spare, the machine
is invited ever more rarely until it has room, and the pod is not `protected`.

**Test.** `test_a_keeper_that_cannot_start_is_passed_over` and `test_a_spare_replaces_a_keeper_that_cannot_start_in_one_pod_of_three` in `tests/cli/test_host_limits.py`, `Roster.PassesOverUnfitKeepersWhileThereAreThreeOthers`,
and `Patience.ANewKeeperThatCannotStartSaysWhy`.
