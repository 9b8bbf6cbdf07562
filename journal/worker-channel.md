# The channel between a worker and its agent

Saves must outlive workers, and are too large to copy through a socket. So bytes live in one shared
file that the agent owns, and messages carry offsets. Figures are from a 32-core AMD EPYC virtual
machine (Linux 7.3, no huge pages for shared memory) that was busy with other builds. Most of a pod's
rounds have since left this channel: see [the-table.md](the-table.md).

## Page faults

Milliseconds for a worker to fill 512 MiB of slots (`polder-bench-os arena`, the range of three runs):

| before filling a slot | fresh slots | used slots, new process | used slots, same process |
|---|---|---|---|
| nothing | 453 to 1,562 | 252 to 457 | 36 to 95 |
| always `MADV_POPULATE_WRITE` | 579 to 1,394 | 192 to 232 | 72 to 82 |
| populate if fresh, or else read a byte in every 64 KiB | 543 to 808 | 67 to 78 | 31 to 67 |

We expected batching to cut the cost of fresh pages, and it hardly does. In two quieter comparisons
of 21 runs each, the medians were 526 and 503 ms of CPU without it, and 489 and 482 ms with it. The
time goes into getting the page, and not into the trap. What counts is never to need a fresh page:
slots are reused, and trimming waits until they have lain idle for a whole period. A job's first saves
still pay.

The middle column is every worker after a rollback. A write fault maps one page, but a read fault
maps the 16 around it, and maps them writable. That gains a factor of three or more, and costs nothing
where the pages are mapped already.

Giving 512 MiB back took 125 to 339 ms. On the main loop, a few GiB would have looked like a dead
machine, so trimming has its own thread.

## One socket for each direction

Reading from a Unix socket wakes whoever sleeps on the other end, in case it wants to write. A
waiting worker is always asleep there. The median round trip with a 40 KB parcel, in six runs on one or
two cores (`polder-bench-os channel`):

| | round trip | the agent's CPU |
|---|---|---|
| one socket | 12.7 to 16.8 us | 6.8 to 9.1 us |
| two sockets | 11.9 to 15.5 us | 6.2 to 8.3 us |

The ranges overlap, but two sockets won five of the six pairs, for one more descriptor. With idle
cores to wake, the round trip was 75 to 90 us. We did not try spinning, which would take a core from
the agent on a machine that has two.

## When a loan ends

Our first plan was to free a worker's slots when its process ended. But the process that the agent
starts may be a script, and the real worker behind it could then write into a slot that holds
somebody's save. Loans now end when the worker's socket closes. The worker holds a pipe from the
agent, and has the kernel send it SIGKILL when that closes, which needs no thread and works through
any wrapper.

## Starting workers

`vfork` took 0.8 ms at the median and 4.9 ms at worst, over 2,048 workers. The agent waits until the
child has called exec, so the child's priority is lowered only afterwards.
