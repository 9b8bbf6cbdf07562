# The path of a round

## The problem

Counted on paper, a halo was copied 11 times, and nothing left a machine before its last worker had posted. Small kernels on default arrays
took 3 to 7 times as long as MPI. We expected the copies to matter for the forecast. They did not. What cost time was the socket between worker
and agent, sleeping, fresh memory and a fat record for each scattered write.

Times are from idle 32-vCPU AMD EPYC virtual machines, three runs of each commit in turn. MPI's own time varied by up to a factor of two between runs
there. Profiles and page faults are from a heavily loaded host, on four cores.

## Large parcels

`polder run --shape 2x6 --local 6`, with `polder-flood --synthetic wet --cells 4900` or `example-heat3d 480`, at `b2200c5`. In % of all samples:

| | |
|---|---|
| heat: the worker copies packets in; out | 0.37; 0.26 |
| heat: all copies in and around OpenSSL | 0.38 |
| heat: the stencil's own packing, squeezing and expanding | about 13 |
| flood: the agents' bulk threads, of which the cipher and the kernel are two fifths each | 1.8 |
| flood: the agents' other threads, which wake for heartbeats, timers, the store and status files | 4.4 |

Three things were changed (`ac379be`):

- **A packet is copied once, and read in place.** It went through the outbox's growing vector, and arrived in a string that grew anew whenever the neighbours'
  sizes changed. Those two made 87% of the flood's page faults. Now `end_swap` gives the parts as they were sent, and only a part that lies across two pieces is copied.
- **A swap skips the pod's round if that has nothing to carry.** A captain's packets waited for 20 idle workers to wake, pass that round and send their own
  empty parts. Now those parts are with the agent from the start of the leg, so the packets leave when they are ready.
- **The pod's swaps are at the table.** Idle workers must not lead there: eight legs of lead would put each save seconds away.

| page faults a second, on six machines in a steady state | before | after |
|---|---|---|
| flood at `2x64`: workers; agents | 3,912; 213 | 657; 16 |
| heat: workers; agents | 3,895; 2,315 | 531; 51 |

Each is one run, and the later ones began to count 5 and 13 s later, which flatters the agents most. What is left is nearly all the stencil's canvas and chunks, as its cuts move.

**No gain in time showed.** These are whole runs at `2x64` on six machines and 12 cores, of `5364be7` and then `bc04a5d`:

| | wall time, s | after | the agents' CPU, s | after |
|---|---|---|---|---|
| `wet`, 6,000 cells, 2,000 steps | 21.9, 19.1, 20.1 | 21.2, 21.3, 18.4 | 6.6, 5.3, 6.0 | 6.6, 6.2, 5.2 |
| heat, 480 cells, 600 steps | 9.9, 10.4, 9.5 | 11.2, 10.2, 8.9 | 7.3, 7.2, 6.7 | 8.2, 7.2, 6.2 |

So these were not built:

| option | why not |
|---|---|
| Encrypt straight between a piece and the socket | It needs a TLS record layer of our own, for 0.4% at most. |
| ChaCha20 | 3.4 to 3.5 GB/s against 2.2 to 2.5 for AES-GCM, in `openssl speed` with OpenSSL 3.0 on this processor. That is 0.2% of the flood, and would need a choice for each processor. |
| Build a packet in place | A squeezed chunk's size is not known beforehand, and the one copy runs beside another thread's stepping. |
| Round buffers as slots of the arena | Large parts already travel as references. For small ones a copy costs less than the loan. |
| Send and deliver worker by worker | Only a captain has packets, and it is now the last to post. The log and the holding back for saves would need a finer unit than the seat. |

## Small rounds

Any parcel of 2 KiB or more sent an open round over the socket, where a worker sleeps. And one machine's workers waited for their agent in every step.

1. **Every round of the pod is at the table** (`ac379be`). Mates read each other's parcels in open rounds too, and the agent's delivery says whose buffers to open. A worker with more than
   512 KiB *stands aside* for that round and uses its socket, which replaces a limit that the whole pod had to agree on. A pod of up to 32 workers at one table adds up its own
   tallies, and leads the agent. Both limits are judgements.
2. **A wait spins for 100 us whatever came before it** (`3fcf098`), and that counts as work towards [longer spins](waiting.md#sleeping-or-spinning). An agent that nobody waits for is rung
   every fourth round, and one that polls yields its core.
3. **A gather's parts are read where they lie** (`bfa719d`). From 2 KiB they are pieces, which the agent's tallies share. They were strings, copied at each stage. The result reuses the list's memory.
4. **A list of writes is one record for each owner** (`bc04a5d`), at 12 bytes for a double and not 24. Records over 32 KiB grow in the arena: the heap gave that memory back after every step,
   at 130,000 page faults a second.

Medians in ms a step, from `bench/kernels/compare`. The first and last columns are from one machine, and the middle two from another. The third change touches only `sparse`, and the fourth only `updates`.

| | machines | before | with 1 | and 2 | and 3, 4 | MPI, beside the last |
|---|---|---|---|---|---|---|
| `stencil 600` | 1 | 0.281 | 0.083 | 0.099 | 0.098 | 0.076 |
| | 3 | 0.462 | 0.201 | 0.222 | 0.188 | 0.086 |
| `updates 1000` | 1 | 0.240 | 0.056 | 0.057 | 0.035 | 0.045 |
| | 3 | 0.485 | 0.232 | 0.180 | 0.141 | 0.071 |
| `updates 200000` | 1 | 9.4 | 8.7 | 7.8 | 4.5 | 4.4 |
| | 3 | 15.7 | 13.7 | 15.5 | 8.1 | 4.1 |
| `sparse 30000` | 1 | 0.714 | 0.355 | 0.395 | 0.214 | 0.203 |
| | 3 | 0.910 | 0.926 | 0.887 | 0.645 | 0.330 |
| `sparse 3000000` | 1 | 146 | | | 146 | 168 |
| | 3 | 142 | | | 133 | 177 |

The second change is the doubtful one. Two of its three runs met a busy host, on which MPI slowed too. An empty pod boundary at `4x6` on 12 machines fell from 167, 178 and 191 us to 72, 90 and 96.
But an empty job boundary went from 789, 846 and 928 us to 758, 1,177 and 1,406, the last two in those busy runs. Spinning has hurt that boundary before, so this may be real.

### At other sizes

Polder's time over MPI's in three runs, at `ec236a9`. Nothing was tuned to these sizes.

| | one machine | three |
|---|---|---|
| `stencil 333` | 1.23, 1.67, 1.32 | 3.63, 1.98, 2.74 |
| `stencil 2100` | 0.73, 0.78, 0.73 | 1.20, 1.21, 1.49 |
| `updates 170` | 1.77, 2.54, 1.99 | 2.11, 1.76, 1.61 |
| `updates 23000 --skewed` | 0.90, 0.90, 0.98 | 1.41, 1.65, 1.65 |
| `updates 900000` | 1.17, 1.29, 1.30 | 1.17, 1.18, 0.97 |
| `sparse 6000` | 1.22, 1.77, 1.75 | 2.84, 2.90, 3.30 |
| `sparse 30000 --skewed` | 1.19, 1.29, 1.24 | 1.93, 1.87, 1.91 |
| `sparse 480000` | 1.20, 1.50, 1.12 | 1.95, 1.75, 0.88 |
| NumPy, against MPI in C++: `stencil 600` | 6.8, 7.6, 6.5 | 8.3, 8.0, 10.6 |
| NumPy: `updates 1000` | 2.6, 1.8, 3.7 | 2.5, 2.5, 2.7 |
| NumPy: `updates 200000` | 2.4, 1.9, 2.4 | 2.7, 3.2, 3.4 |
| NumPy: `sparse 480000` | 2.8, 2.0, 1.6 | 2.8, 2.4, 2.4 |

Small and middling gathers between machines stay at two to three times MPI, which does not encrypt. At `sparse 30000` an agent enciphers and deciphers 320 KB in a step. At the rate above that is
0.13 ms, where 1.3 times MPI would leave 0.1. Reading a list also copies it twice: into the loop's journal, and into the caller's vector.

### A crowded host

32 workers on 16 machines and 8 cores, as `4x8`, unprotected. In each superstep of its pod a worker adds to random cells of an open array. Medians in ms a step:

| | `b48aecc` | `ec236a9` | times as fast |
|---|---|---|---|
| nothing, with the array closed; open | 0.86; 0.91 | 0.80; 0.78 | 1.1; 1.2 |
| 8 adds to its own tile | 1.84 | 0.87 | 2.1 |
| 8 in the pod; anywhere | 2.22; 2.09 | 0.94; 0.88 | 2.4; 2.4 |
| 8 adds and 8 reads in the pod | 3.57 | 2.32 | 1.5 |
| 3,000 adds in the pod | 10.0 | 2.37 | 4.2 |

Adds now cost about what an empty step does. That is 12 messages among a pod's four agents, each of which wakes three times. The profile is flat but for the scheduler,
and `SCHED_BATCH` changed nothing beyond the noise. Fewer messages would take a star, and so a second hop on real networks.

## Publications in a round

Members publish a snapshot of their open arrays. Above the pod, that snapshot is on the partner before the tally leaves. Within the pod,
  a tile is shown only on demand (`src/worker/arrays/publisher.hpp`).

A boundary is one round at each level. Further rounds follow if its writes changed a halo
or a publication that somebody can still read.
