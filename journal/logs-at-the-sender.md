# Logs at the sender, and lines

## Problem
A pod that rolls back needs again what other pods sent it since its save. The first design logged at
the receiver: store each batch, copy it to the partner, and acknowledge when both hold it.

That puts every byte that crosses a pod's edge on the network twice. Before writing it, we counted
the bytes for the flood model on 16 pods of 3 machines, with 8,704 cells square and an exchange
every 500 steps. A ring is 5.4 million cells of 12 bytes, so each machine takes in 22 MB for each
exchange, about every 1.3 s. At the measured 225 MB/s for half a core at each end, the second copy
costs about 4% of a two-core machine. All of protection is meant to cost 3%. These are estimates:
the receiver's log was never built.

## Options
1. **At the receiver, two copies.** Replay needs nothing from other pods. It needs
   acknowledgements, a log of read replies and of releases, and rules for an acknowledgement from a
   machine that then dies.
2. **At the sender, one copy in memory.** If the sender dies too, its own replay makes the batch
   again. Only what it sent *before* its save cannot be made again, so that goes into the save.
3. **Option 2, with all pods saving at the same job superstep** (a *line*).

Option 2 alone moves the cost without removing it. When a pod saves, its neighbours' newer saves do
not count yet, so its whole log is still needed and gets copied with the save. Saving at the same
moment makes this worse, not better: each save would have to hold a full interval's log, because none
can count before the others do.

A line breaks that circle by counting for everybody at once. It holds no log, and becomes usable when
every pod has it on two machines. Until then a pod that crashes goes back to its older save, and the
logs for that are still there. If it learns during that replay that the line has come to count, the
others may have dropped what it needs, so it jumps ahead to the line.

## Choice
Option 3, with option 2's self-contained saves for supersteps that are too long to wait for. Both end
the same way: a pod announces a *base*, and logs are trimmed by the lowest base in the group. A job
save is a line written to disks, so it needed no mechanism of its own.

What fell out:
- No acknowledgements. Whoever lacks something asks for it, so loss, a crash and a replay are one path.
- Releases and read replies are not logged. A total is rebuilt from the members' logged tallies, and a
  read is answered again from the publication, which is kept like a batch.
- A receiver holds only what it has not consumed yet, so only senders ever spill.

What it costs:
- A replay needs the senders to be reachable. Two pods that replay at once feed each other in order.
- The seat that was lost has no log to compare its replay with, so only its surviving pod-mates
  detect a program that replays differently.
- A full log can only be freed by *other* pods' saves, and they may need more rounds to reach a place
  to save. So a seat over its budget waits, except for the rounds that those pods need (`Board::permit`).

## Holding the budget

Those rounds broke the bound of the budget plus one superstep. Calling a log full three supersteps early
hid that for large budgets, but not for small ones, nor when a pod was far ahead: 3 of 330,000 schedules
passed even the weakened check. We weighed three ways out on paper, and built the last.

1. **Back-pressure alone**, with saves at a job superstep that carry their logs, so that each pod can save
   where it stands. A burst shows only once it is sent. By then a pod two hops away may be in its next
   superstep, and cannot end that without one more round from the full seat. So the bound fails again, unless
   every boundary is a full barrier.
2. **Roll the leading pods back** to a line that the full seat can reach. The lead comes from a crash
   elsewhere, so one pod's crash would roll back others.
3. **Spill.** No round above the pod is delivered until the excess is on the disk. Workers have one round
   out at each level, which gives the bound.

Reading back would have needed an asynchronous path in every user of a log: batches, reads, saves and the
replay check. Instead each piece is swapped for one in a mapped, unlinked file, and none of them changed.
A log within its budget costs one comparison for each delivery.

At first the file was not synced, since the log dies with the process anyway. That was wrong: a sync is also
the only way to hear of a write that failed. On ext4 in a 256 MiB image with 24 MiB behind it, a spill of
64 MiB succeeded and read back right, and once its pages were evicted the next read died of `SIGBUS`. With
the sync, the spill fails, which halts the job with the disk's error.

The strict check then found two leaks. A replay published a round again and so replaced its spilled
pieces with new ones. And a piece that the pod's own publication shared was passed over, and became the
log's with no delivery in between. Reading the accounts showed a third: lines and gathered values were not
counted at all.

A fourth came from the publications that a mirror hands to a replacement. One that came just after a delivery stayed in
memory until the next, on top of the round that the workers then sent. The check looked only when a worker sent. It now
looks after every turn, and allows only for the seats that a machine has now. We weighed three cures:

| option | flaw |
|---|---|
| Take the copy before the workers start | It delays every recovery |
| Take it only while the workers wait at a boundary above the pod | The pod is unprotected for a whole outer superstep |
| Take it at once, spill at once, and let it join the log when it fits | For as long as the spill takes, its bytes are in memory and not counted, like those of any frame on its way |

We built the last. Nothing can be spilled without being in memory first.

The promise is now about memory. With the file, a log can still pass its budget by three supersteps and
the fastest pod's lead. That is more than "budget plus one superstep" allows, if the file counts as log.

## Why the file's bound stays

Let seat F send more than its budget in superstep s, and in each one after. Nobody can know before s is sent.
A neighbour that has F's part of s ends s without a save, as none was ordered, and begins s+1. A pod k hops away
can be k supersteps further. F may drop s only when every pod has saved beyond it. A pod saves only between
supersteps, and can end one only with its neighbours' part of it. So F must send s+1, and one more for each
superstep of the lead, while it still holds s. That makes two and the lead for any log at the sender, unless all
pods wait for each other at every boundary (option 1), or the leaders roll back (option 2).

The third is the round that F's workers send after they have saved, while the line is being copied. Holding it in
the workers would move those bytes, not save them, and it is the one superstep that the promise allows.

The simulator counts the schedules that would break a tighter bound. In 20,000, the third superstep was needed in 25.
The lead was needed in none of those, and in about one of 100,000 elsewhere. In seed 3459771 a pod ran ten
supersteps before the others had begun, and a log passed its budget by 3.3 supersteps. The check had missed that lead, as it
looked only when the leading rank sent.

## Why the bound is no tighter

A log may pass its budget by three supersteps' traffic. Of the three, one is the superstep under way.
The rest cannot be avoided: a burst shows only once it is sent, and by then another pod may be in a later
superstep, which it must finish before it can save. A tighter bound would take a barrier of all pods at every
superstep, or a rollback of pods that lost nothing.
