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

