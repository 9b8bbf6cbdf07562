# `--collect` overwrites an earlier run's results through a link

**Found by** independent testing, by a model.

**How it showed.** The launcher had `latest -> monday`, and a job on a host pointed `latest` at `tuesday`. `monday/peak` got
Tuesday's bytes, with status 0.

**Cause.** Sender and receiver each followed their own link of that name.

**Fix.** A part says which folders on its way are links, and where they lead. A link on the launcher that leads elsewhere gives
way to a folder. If it is newer than the file, it stays and the copy fails with a message.

**Cost.** On the launcher `latest` becomes a folder of copies. So does a link that a user made to another place than the host's
link of the same name.

**Test.** `WritesThroughNoLinkThatLeadsElsewhereOnTheHost` in `tests/launch/collect_test.cpp`.
