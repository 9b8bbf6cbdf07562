# A protected write crosses two links in turn

## The problem

A region that is written in another pod goes to its owner, and the changed pages then go to the owner's partner.
Both are due in 1.25 times what one TLS stream takes for one crossing. We had measured 19 ms for a put of 16 MiB and 26 ms for
an add, against a limit of 17.

Both figures were flattered. The benchmark wrote ones. So its put changed no page, and its add made 64 equal pieces, of
which the partner fetched one. With new values in every cell and turn, both took 33 to 34 ms.

## Where the time went

Temporary timestamps in the workers and agents gave these stages, in ms. Each is the least of 14 puts, in one run on a
loaded host. All three columns already digest in the worker and have the wider window.

| stage | four links, cold memory | memory ready | and eight links |
|---|---|---|---|
| the sender fills pieces | 5.9 | 1.5 | 1.5 |
| to the owner | 8.5 | 5.5 | 3.3 |
| the owner applies them | 1.4 | 1.2 | 1.2 |
| it publishes the pages | 1.8 | 2.3 | 2.1 |
| offer and request | 0.4 | 0.5 | 0.5 |
| to the partner | 9.3 | 4.5 | 2.6 |
| the other rounds | 1.5 | 1.6 | 1.4 |
| the whole boundary, p50 | 36.9 | 24.3 | 16.5 |

Three machines keep 16 MiB more after every write, until a save trims their logs. Faulting that in takes 12 ms of
one core, as much as a TLS stream.

## Getting memory ready

The protocol tells the arena what a log has just kept. If that repeats, a thread gets twice as much ready. One
large publication alone, or a save, takes nothing extra. [This was later removed.](open-array-memory.md)

| way | ms for 16 MiB | verdict |
|---|---|---|
| `MADV_POPULATE_WRITE` | 11 to 17 | Tried first, on four threads. They spent most of their time on the kernel's spin locks, and the put gained nothing in most runs. |
| huge pages, with `MADV_COLLAPSE` | 2, or 46 to 85 | Quick only if the hypervisor still backs that memory. A guest that reports free pages gives back just the large blocks. |
| `pwrite` of zeros | 8 to 9 | Chosen. One thread keeps up, and it does not lock the address space. |

## Removing a crossing from the boundary

| option | verdict |
|---|---|
| End the boundary before the partner has the pages | Not built. A crash in those few ms would leave other pods' reads waiting for the replay. Today they would wait as long, at the boundary, so nobody would lose time. But promise 4 says that reads are answered. |
| Let readers rebuild the pages from the sender's log | Not built. The sender may crash at the same instant. |
| Send the write to the partner too, which applies it | Not built. Agents would have to know arrays, and the sender's links would carry twice as much. |
| Cut the write into several rounds, by address | Not built. By the stages above, four slices would hide about 5 ms on four links, and cost three more barriers and the copies' start-up. |
| More links than four | Chosen. It takes half of a machine's cores for a few ms. |

Eight links looked enough on the host of the first table. On an idle one they were not: the put took 20.1 ms (19.1 to 20.9),
down from 35.8 (35.8 to 39.4), against a limit of 16.1. So we tried each constant, in six runs on a third host, whose limit was
about 19.8 ms.

| change | put across pods, ms |
|---|---|
| none | 22.4 (21.0 to 22.7) |
| copies on eight threads, not four | 22.8 (21.9 to 25.2) |
| the same, and one reply of 16 MiB to the partner | 23.7 (21.5 to 25.5) |
| the same threads, and 12 links | 20.8 (20.4 to 24.1) |
| 16 links (chosen) | 19.0 (17.8 to 21.2) |

The bare link gains nothing from 16. We did not find out why a job does. Each link to a peer takes about 0.5 MiB of
buffers, so a strand's thread and links start only when a large frame needs them.

So the target is met with cores, where there are cores. With one link, or a network no faster than one stream, two
crossings in turn stay under 50%. [The figures](figures-of-operations.md#large-regions) show both cases.
