# Large calls and the heartbeats

An `all_gather` of 48 MB from each of six workers got live machines evicted, grew one agent to 8.6 GB, and halted a job with no
faults. An agent does all its work on one loop, and is evicted after 0.7 s of silence. Three things added up:

- Gathered values were strings inside the tally, so each hop copied all of them several times on that loop.
- Tallies took the step lane, ahead of the heartbeats. Its queue drops frames beyond 64 MiB.
- A seat that waited asked again every 100 ms, and each answer was the whole subtotal.

Printed lines had the same form. Reads had a fault of their own: an owner decoded and copied any size of request in one go.

| option | verdict |
|---|---|
| Send heartbeats from another thread | It cures the evictions but not the memory, and an agent whose loop has hung would then live for ever. |
| Gather by parcels, as messages travel | Each worker would send to every other, and the logs would hold each value once for each receiver. |
| Pieces in the tally, on the bulk lane, repeated only when lost | Chosen. Agents pass references, and a machine's workers share one copy. A notice behind the count shows a loss, as for batches. |

A part stays a string if the group's total of such parts would fit a tray, so small gathers keep their path through shared memory.

A worker now cuts a read into instalments of 32 MiB or 131,072 spans, with a share for each owner. That is not enough by itself, since
many workers may ask one owner at once. So an owner also answers only that much in a turn, and drops a repeat of a query that still waits.

`tests/faults/bulky.cpp`, shape 2x3 on six local machines that shared 4 cores, with the host at a load of 35 to 60. One run each. Memory
is the peak of all the job's processes, most of it the program's own copies, with which it checks each word.

| call | `b48aecc` | after |
|---|---|---|
| `gather 6000000`, 48 MB from each | evictions and a halt, in a program that checks nothing | 6 s, 6.6 GB |
| `gather 15000000` | | 18 s, 16.7 GB |
| `broadcast 60000000` | | 10 s, 10.2 GB |
| `lines 5000000`, from each worker | stopped after 40 s, at 15.3 GB | 4 s, 1.0 GB |
| `points 20000000`, all from one owner | stopped after 40 s and 10 evictions | 21 s, 6.0 GB |
| `box 60000000`, the same | 8 s, 7.7 GB | 7 s, 8.2 GB |
| `messages 20000000`, all to one worker | 15 s, 6.5 GB | 13 s, 5.7 GB |

No run after the change evicted a machine. Gathers of 100 to 50,000 words a worker, repeated 200 to 3,000 times, took the same time
before and after, within the 10 to 30% by which runs differed.

**Still on the loop:** parts under 2 KiB travel inside the message, which makes up to 8 MB among 4,096 workers. That has not been measured.
