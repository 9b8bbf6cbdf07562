# Rows, fetches and ghosts

**The problem.** Ports of miniWeather, HPCCG, BSPedupack and a coarray stencil to 0.3.0 lacked periodic halos, ghosts by a list of indices, element-wise reductions,
the place of a maximum, and scans. Their stand-in was an open array, which copies all that changes at each boundary above the pod. A sum of vectors of 1,024 took 16 times
as long as in Open MPI on three machines. And 8 MiB of bytes by mailbox took 74 times as long, since each byte was stored after its sender's rank.

Saves and logs of three releases hold tallies, so their encoding had to stay. Only the chosen options were built, and the other verdicts come from reading.

## Exact sums of rows

| option | verdict |
|---|---|
| One `ExactSum` for each element | 544 bytes an element, so half a megabyte for a row of 1,024. |
| Each member reduces a slice, and all gather the slices | The least work for a long row in a small group. But every member sends to every other, which a job of 4,096 must not. |
| Agree on the greatest exponent, and then add truncated parts | Repeatable, but not exact, and a round more. |
| **One window of 64-bit limbs for the whole row** | It reaches from the least bit of any term to 40 bits over the greatest. That is 2 or 3 limbs for ordinary data, and 34 at worst. A union of windows has the same bytes in any order. |

Agents merge tallies on the loop that also sends heartbeats ([large-calls.md](large-calls.md)). So a row travels 16,384 elements to a round, which is at most 4.5 MB.
A place is a `min` of 16 plain bytes: an ordered key and the place. A scan gathers each member's exact part, and each member adds up those before it.
All three use fields that a tally already had. What a worker holds until the boundary is in a new space of its save.

## Fetches

The questions ride on the boundary's own round, and the answers take one more. So a fetch gives the values *after* the boundary. Those from before it would need a copy of
every tile that is changed in place, which is the cost that a fetch is there to avoid. It is a collective because a closed round waits only for known sources:
an owner could not learn that it is asked. It cannot be split, since an inner loop could then move the tiles under its offsets.

## Ghosts and periodic halos

Both are halo routes, so they keep rounds closed and follow the rules of levels. A ghost route has a list of offsets in place of a box. The owners learn their lists from
one fetch at the declaration, and keep them in private state, because a worker on its way back in cannot communicate. A function that gave every rank's points would
need no exchange, but each worker would then read the whole mesh.

With either, a worker can be its own neighbour. A pod of one used to skip the round that follows writes, and now takes it if it has such a halo.

## Runs of messages

A mailbox holds one header for each sender in each round. Mailboxes and journals of earlier saves are converted as they are read (`src/worker/saves/old_messages.hpp`).

## Times

`bench-calls` as `--shape 3 --local 3`, protected, and `mpi-calls.mpich` over TCP on loopback. Both had the same three cores of a busy host, so Polder's three agents shared them with its workers.
Microseconds for a call of doubles with its boundary: the range of three runs of each, in turn. MPI neither encrypts nor sums exactly.

| call | 1 value | MPICH | 1,024 | MPICH | 1,048,576 | MPICH |
|---|---|---|---|---|---|---|
| `send`, `receive_runs` | 123 to 200 | 7 to 9 | 136 to 175 | 8 to 9 | 21,800 to 26,800 | 3,200 to 3,400 |
| `put` | 116 to 173 | 42 to 58 | 147 to 190 | 52 to 59 | 17,200 to 19,400 | 8,200 to 12,000 |
| `sum` | 127 to 145 | 12 to 14 | 120 to 166 | 13 to 19 | 2,300 to 2,900 | 760 to 950 |
| `sum_each` | 109 to 168 | 12 to 18 | 291 to 345 | 26 to 35 | 182,000 to 278,000 | 7,600 to 10,000 |
| `max_each` | 133 to 178 | 12 to 14 | 107 to 216 | 27 to 31 | 70,000 to 82,000 | 7,300 to 8,700 |

The aim was 5 times MPI's time, and twice from 1 MiB. Only `put` comes near it. A small call costs its boundary, through two agents. In a long `sum_each` the largest shares of the profile were the agents' copies
of tallies (13%) and their merging (12%). So a small group should reduce long rows by slices after all. The profile of a long `send` is flat, with the worker's copies at 10%.

With heat on 4,096² floats at `2x3`, a step of a closed array took 10.7 to 11.8 ms, and 12.8 to 13.4 ms with a fetch of 100 cells for each worker. An open array took 72 to 77 ms unread,
and 91 to 104 ms with 100 reads and adds. `bench-heat` passes two boundaries of the job for each such step.

## Long rows and long messages

A group of up to 32 now reduces a row of over 8,192 elements by slices, in parcels. All terms of a sum are then in one place, so two doubles mostly hold it exactly. A block of 512 columns in which they do not falls back on limbs.
A long message stays in the pieces that it came in, and the journal copies it only if it needs it. Slices and the two doubles were measured only together.

Milliseconds for 1,048,576 doubles and microseconds for one, in two runs of each, set up as above:

| call | before | C++ | C | Python | MPICH | one value: C++ | C | Python | MPICH |
|---|---|---|---|---|---|---|---|---|---|
| `send` | 21.8 to 26.8 | 16.2, 17.5 | 17.7, 16.9 | 18.0, 18.7 | 3.1, 3.1 | 138, 155 | 158, 145 | 128, 208 | 9, 9 |
| `put` | 17.2 to 19.4 | 16.4, 15.8 | 16.8, 16.5 | 17.2, 17.1 | 11.4, 10.4 | 114, 95 | 132, 71 | 145, 175 | 53, 49 |
| `sum` | 2.3 to 2.9 | 3.2, 3.0 | 2.3, 2.9 | 3.1, 3.6 | 0.8, 0.8 | 73, 92 | 149, 80 | 125, 207 | 15, 15 |
| `sum_each` | 182 to 278 | 29.7, 26.7 | 23.8, 27.3 | 26.2, 25.6 | 8.9, 7.9 | 72, 72 | 154, 90 | 138, 147 | 14, 13 |
| `max_each` | 70 to 82 | 26.6, 23.6 | 29.9, 28.4 | 26.5, 27.6 | 8.5, 8.0 | 65, 82 | 134, 76 | 116, 143 | 13, 14 |

The first column is from a busier day, and `put` did not change. On one day, `send` went from 25.1 ms under a profiler to 21.2. The code for small calls did not change either.
The cipher alone takes about 7 ms for 8 MiB in and out, so no `send` can come within twice MPICH's on a core that also runs the agent.

`bench-hot` took 675 to 759 µs a superstep in three runs, and MPICH's version that batches by hand 145 to 152.
