# A dense tile is read where it lies

**The problem.** [Publishing on demand](publishing-on-demand.md) made an unread array free, but not a read one. For a single `get`, its owner
compared, copied and hashed all that had changed, in every step. The agent copied the cells again and the reader a third time, even
on one machine. A transpose by `get` took 1.5 to 1.8 times as long as MPI's there, and the copy was one more state in memory.

| option | verdict |
|---|---|
| Read the owner's memory with `process_vm_readv` | Not built. It needs the right to trace, which hosts withhold in several ways, and each scattered cell costs a page walk. |
| Hand mates the owner's list of published pieces | Not built. It spares the agent's copy, but not the owner's, which is the dear one. |
| Keep all tiles in shared memory | Not built. There a page takes memory as soon as it is read, so a sparse tile would fill up. |
| **Move a tile there once it has been revealed, and is at least half in use** | Chosen. Unread arrays stay in private memory, and sparse ones are still published by copy. |

After each round of the pod the owner says which of its two buffers has that round's values. Views write to the other one. An open round
is a barrier, so nobody still reads when the buffers change roles. A mate that is early waits on a counter, and the agent leaves a flag.

`update` changes the very buffer that is shown. The owner first brings the second buffer up to date, which copies only the boxes of the last
step, and moves the window there. A reader looks at the window again after its copy, and repeats it if the window has moved. Giving
the view the other buffer would need no such check, but a read view taken earlier must see each change at once.

Shared memory gets no huge pages unasked on Debian. `MADV_COLLAPSE` gives them all the same, from Linux 6.1, provided that the table is mapped at a multiple of 2 MiB.
We did not time it without them. Freeing a large table would silence the agent, so a thread does that.

## What each change gave

In ms a step, with three workers on four cores of a host whose load average was 40 to 180. These are single runs, so only large steps mean much.

| change | case | before | after |
|---|---|---|---|
| windows | `transpose 4200`, one machine | 110 | 49, 30 |
| | `transpose 600`, one machine | 2.3 | 0.89, 0.54 |
| | `transpose 4200`, three machines | 163 | 119, 104 |
| cells are copied in batches of 64, after a prefetch | 50,000 points a worker, one machine | 4.7 | 2.4 |
| instalments of 8 MiB and not 32, each copied out while the next travels | `transpose 4200`, three machines | 163, 165 | 173, 160 |

The last was meant to keep answers in the cache, and gained no time. It stays because a reader no longer holds a whole answer beside its own buffer.
Two more changes were not timed by themselves: points that lie within 64 bytes of each other on average are fetched as one stretch, and a list of spans is encoded in one go.

## On an idle host

`bench/kernels/compare` at `1a49b85`, on four cores of a 32-core AMD EPYC. These are three runs in ms a step, Polder's and then MPI's, and the ratio of the medians.

| case | one machine | | three machines | |
|---|---|---|---|---|
| `stencil 6000` | 17.8, 19.0, 14.3 / 19.4, 16.4, 15.6 | 1.09 | 19.5, 18.0, 18.3 / 14.4, 16.1, 17.3 | 1.14 |
| `transpose 4200` | 37.4, 38.4, 46.5 / 35.3, 37.1, 39.3 | 1.04 | 97, 101, 92 / 53, 48, 47 | 2.05 |
| `transpose 600` | 0.48, 0.62, 0.30 / 0.36, 0.47, 0.22 | 1.34 | 2.9, 3.1, 2.9 / 0.55, 0.51, 0.53 | 5.5 |

Sizes that nothing was tuned to, and `--python`, at `78187e4`. These are medians of three. NumPy is held against MPI in C++, and its stencil takes five passes over the tile.

| case | one machine | | three machines | |
|---|---|---|---|---|
| `stencil 9003` | 34.6 / 31.4 | 1.10 | 36.4 / 37.6 | 0.97 |
| `stencil 1503` | 0.67 / 0.74 | 0.90 | 2.0 / 0.57 | 3.5 |
| `transpose 6303` | 100 / 92 | 1.08 | 256 / 124 | 2.06 |
| `transpose 1203` | 3.1 / 2.7 | 1.15 | 11.9 / 3.5 | 3.4 |
| NumPy: `stencil 6000` | 101 / 15.4 | 6.6 | 97 / 16.9 | 5.7 |
| `transpose 4200` | 77 / 44 | 1.8 | 131 / 53 | 2.5 |
| `updates 200000 --skewed` | 13.2 / 4.9 | 2.7 | 18.9 / 6.3 | 3.0 |
| `sparse 300000` | 7.3 / 3.3 | 2.2 | 12.0 / 3.9 | 3.1 |

We did not profile `stencil 1503` on three machines, where a step takes 1.4 ms longer than MPI's. At 600 it takes only 0.3 ms longer.

## What is left

**Between machines,** a transpose is bound by the cores. Of all CPU time on three machines, TLS took 15%, the bulk lane's system calls 12%, squeezing 11% and
copies 15%, against 10% for the kernel itself. AES runs at 2.4 GB/s on each side here, and MPI encrypts nothing. An array that `update` changes is also copied once in each step
although nobody reads it, since its owner cannot know that.

**A few cells from other machines** cost a query and an answer for each machine, and the agents' profile is flat: system calls, TLS and `malloc`. With 32 workers on 16
machines that share four cores, a gather of 8 cells in the pod takes about as long as it did in the first release. On eight idle cores it took 2.1 ms against 1.8, and 8 cells
anywhere 3.9 against 3.5. Two guesses at that loss were built, timed in turn with the build before, and dropped:

| guess | change | ms a step | without it |
|---|---|---|---|
| A query often comes before the owner has taken the round in, and waking the agent again is dear. | The owner named its buffer as it sent the round, which holds if nobody wrote in it. | 2.7, 3.4, 3.3, 3.0, 3.5, 3.8 | 3.0, 3.3, 3.2, 3.0, 3.9, 3.8 |
| A machine's own seat no longer counts toward the four that make workers wait to share packets. | Two seats were enough. | 3.7, 3.8, 3.8, 3.4 | 3.5, 2.9, 3.4, 3.4 |

Only a cache that outlasts boundaries would spare those trips. We did not build one. It helps only arrays that nobody changes, every tally would have to say which did,
and random reads hit only once a worker has copied most of what the others hold, which breaks [the bound on memory](open-array-memory.md).
