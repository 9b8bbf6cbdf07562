# Leads about hangs, halts and bounds

They came from independent testing and reading of the core, by a model. [Those about the store](leads-about-the-store.md) stand apart.

| lead | outcome |
|---|---|
| No job had finished on 450 to 1,000 machines | 1,000 now finish on one host, [three times of three](../../docs/scaling.md#on-one-host). Real machines were not tried again |
| `Workers::on_end` goes by the whole host's count of kills for lack of memory | True, and [since mended](kill-passes-for-a-crash-after-a-lack-of-memory.md) |
| A read error on a spill kills the agent with SIGBUS | True, and left. That is a crash of one machine whose disk has failed, which promise 1 covers. Read, not run |
| A pod save of millions of short messages evicted live machines. Saves piled up in three levels | Each was seen once, and neither again. Not traced |
| Three histories stalled, and four with slow disks did not finish in time | Not traced, as their records are gone. Later histories showed [a queue of records on slow disks](records-queue-up-on-a-slow-disk.md), which would look so |
| Cuts that reject packets were not tried | They were among the faults of 70 later histories, and broke no promise |
