# Leads about the control store and its keepers

They came from independent testing and reading of the core, by a model.

| lead | outcome |
|---|---|
| Spares are not counted when starts are spread out | Read, and left. The spread only spares the keepers a burst. A burst no longer [costs more than its handshakes](crowded-start-collapses-in-tls-handshakes.md) |
| `Keeper::kill` waits without a limit | True by reading, for a member that is stuck in its disk. It now waits 10 s. Not shown in a test: a stopped process dies at once. Wiping the member's folder on such a disk still blocks the thread that talks to the store |
| Past its quota, etcd refuses the healer's put for good | Not shown. The quota is 1 GiB, and old versions are compacted each minute. What stays is 16 MiB of copies, the records of inputs, and a few keys for each agent. The one way near it that we found was every machine [sending the same copies](small-input-folder-chokes-the-start-of-64-machines.md) |
| Dead spares are never erased | True, and left. Each leaves under 1 KB for the rest of the run, so a crash every minute for 30 hours leaves under 2 MB. A pod passes over one that refuses or does not answer, and seats a live one in a later view. Erasing needs a verdict on a machine that nobody watches, and a wrong one would lose a live spare for good, since it may offer itself only once |
| Healing slowed from 1.4 s to 8 s over 525 crashes of keepers | Not traced. By reading, a new member replays the whole log, with every earlier change of members, until a snapshot at 100,000 entries ends that. So it is bounded, and a learner has 30 s, doubled with each failure |
| Live keepers were evicted in five random histories, and one halted by itself | Not traced, as their records are gone. They ran on overloaded cores, where [busy members were removed](crash-in-every-pod-chokes-the-store-for-minutes.md) and stalled agents are evicted by design |
| Four of the store's tests fail under the thread sanitizer | They pass at `2276035`, with no report |
