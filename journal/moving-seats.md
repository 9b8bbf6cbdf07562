# Seats that move between disks

A resume needs the disks of a majority of the seats. When a seat moves, one disk strikes it and another records it,
and the power can fail in between. In seed 2086809 that left a job of two seats with one.

| option | flaw |
|---|---|
| The giver keeps the seat until the heir has it | Both disks count for it meanwhile, and in a resume one disk counts for its old seat and its new one. Two sides of a cut could then both have a majority |
| Never move a machine in a resume | Drains, evictions and hand-backs still move seats |
| Count machines, not seats | Old records do not say enough, and two rules for a majority exclude nothing |
| The giver names its heir, and the seat counts if both are there | One more synced file when a seat leaves a disk |

We built the last. If the heir is here, no other side has it, unless the heir passed the seat on, and then its own
bequest says so. A bequest lapses at the next job save, which the heir cannot have helped to write without recording
its seat. A resume that needs one first waits for stragglers, like any that is short of a majority.

The bequest is a file of its own, so the record keeps format 1. Heirs are named by address, since a machine's id
changes at each start. A machine that comes back at another address gets the old behaviour: a refusal.
