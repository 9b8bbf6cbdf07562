# A save is a copy into warm memory, and is squeezed on its way

## The problem

A worker with 512 MiB may stall for 100 ms. A copy into fresh shared memory took five times that.

## Copying against copy-on-write

The prototype is `bench/micro/save_bench.cpp`, added in `adff671` and removed in `d181705`. It freezes
512 MiB, and then changes all of it. The ranges are of three runs, alone on an idle host. Copies
include their digests.

| way | stall, ms | added to the next step, ms |
|---|---|---|
| copy into fresh memory | 439 to 575 | 0 |
| the same, four threads | 154 to 194 | 0 |
| copy into warm memory | 73 to 89 | 0 |
| the same, four threads | 27 to 34 | 0 |
| write protection, copying 2 MiB at each fault | 0 | 63 to 92 |
| `fork` | 1 | 324 to 389 |

`fork` multiplies the cost. Write protection seemed only to move it, so we tried it again with eight workers
that save at once, with both patterns of `heavy`, and with threads that copy ahead of the faults (added in
`a372d61`, removed in `51e7616`). These are medians of five saves, in ms. "In all" is the stall, and what the save adds
to the steps that change the whole state once.

| way | stall | in all, `churn` | in all, `trickle` |
|---|---|---|---|
| copy, one thread | 92 to 93 | 99 (81 to 125) | 114 (81 to 140) |
| write protection, no more threads | 0 | 70 (54 to 79) | 72 (62 to 84) |
| copy, four threads | 49 to 50 | 48 (35 to 58) | 53 (22 to 79) |
| write protection, three more threads | 1 | 20 (12 to 28) | 27 (-4 to 74) |

So our guess was wrong: write protection is faster, by about 30 ms a save, or 0.6% of the interval. We still
copy. Write protection makes a system call that writes into a view fail, as a `read` or `fread` straight into a
tile does, and the library would have to own SIGSEGV in the user's program. The agent would also hear of a save only after
later rounds. It was not built into the runtime.

## Keeping memory warm

The agent could keep free slots backed, but it does not know the size of the first save, and the worker
would still have to map them. So the worker takes slots for its changed pages ahead of time, and a
thread faults them in. It does so only when the agent says that there is room ([five-copies.md](five-copies.md)), and after
its first two saves, only once the next is ordered. The stock is also
capped by the worker's resident memory, because a view may name far more than it writes.

## Eight workers at once

We expected about 30 ms, and got a median of 123 ms: eight workers on one host are bound by its memory.
Non-temporal stores, with the digest taken from the source, brought that to 86 ms. Taking the digest after
the copy, not before it, lets reads overlap with stores: 93 ms on one thread, against 105 to 110.

Timestamps within a stall of about 45 ms, on another host, put 30 to 40 ms in the copy and 7 to 12 in comparing each page's first
bytes with the last save's. Those are now fetched eight pages at a time. The median stall has since been about 70 ms, but we did not
time that change alone, and hosts differ by more.

## A digest that slowed the program

On one host, `churn`'s steps took 80 ms before a worker's first save and 250 ms ever after, all of it in the program's
own loop. Debian's xxHash 0.8.1 returns from its AVX-512 code with the upper halves of the vector registers in use. A
scalar SSE loop took 65 ms before one digest, 460 to 480 ms after it, and 62 to 65 ms after a `vzeroupper`. So
`digest_of` ends with that instruction, and the mean step fell from 240 to 123 ms.

The bug had also flattered the stall: 29 to 56 ms with it, and 56 to 95 ms without. Probably the other pod's slow steps
had left the memory bandwidth free. We had put that down to the host.

## Compression

`lz4 -b1 -B262144` on the file of a job save, after about 10,000 steps of `polder-flood --synthetic`
with `--cells 1400`, one run each on a loaded host:

| | ratio | MB/s |
|---|---|---|
| `wet` | 1.01 | 2,157 |
| `basin` | 5.1 | 3,972 |

Trying in the worker would take a quarter of a second for 512 MiB, more than the whole copy. So we built it where
it costs no stall: the bulk lane packs each piece on its own thread, with Blosc's LZ4 (added in `ec8c00a`, removed in
`da1260f`). Blosc can also shuffle, so that the floats' high bytes lie together. These are protected floods at `box`,
2,000 steps, one run each, all with the right digest:

| | saves' ratio | pod edges' ratio | CPU seconds to pack and unpack | wall time, s |
|---|---|---|---|---|
| `wet`, none | | | | 6.6 |
| `wet`, LZ4 | 1.01 | 1.10 | 1.3 | 6.5 |
| `wet`, shuffled LZ4 | 1.43 | 1.59 | 3.2 | 7.1 |
| `basin`, none | | | | 5.2 |
| `basin`, LZ4 | 2.27 | 3.49 | 1.1 | 4.6 |
| `basin`, shuffled LZ4 | 2.93 | 4.84 | 1.8 | 5.0 |

The wall times differ by no more than single runs do. A link costs about 1.5 CPU seconds a GB, both ends
together. On `wet`, plain LZ4 saves almost none of that. Shuffled LZ4 spends 3.2 s to save 0.8, and packs 0.75 GB/s,
which is slower than the link. On `basin`, plain LZ4 breaks even. But a pod's save is as slow as its wettest
worker's, and machines must be sized for the flood's peak. So we compressed nothing, until [a slow network](slow-networks.md) made zeros worth packing.

## Squeezing numbers

On that network a byte costs about ten times as much, and after the zeros, what was left was wet cells. We ran each code
over the files of a job save, in pieces of 256 KiB. `wet` and `basin` had 3,584 cells square, after 11,500 and 17,500 steps. The town is the
Merewether case, which is mostly dry. Times are the thread's CPU time for a plain byte of `wet`, the median of three passes
on a loaded host.

| share of the bytes left | `wet` | `basin` | town | ns to pack | to unpack |
|---|---|---|---|---|---|
| LZ4 where a sample finds zeros, as we did | 0.54 | 0.38 | 0.19 | 0.13 | 0.02 |
| Zstandard, level 1 | 0.49 | 0.34 | 0.15 | 0.95 | 0.34 |
| Blosc, shuffled LZ4 | 0.38 | 0.28 | 0.17 | 0.39 | 0.13 |
| Blosc, bit-shuffled LZ4 | 0.40 | 0.30 | 0.26 | 0.55 | 0.30 |
| Blosc, shuffled Zstandard | 0.37 | 0.27 | 0.14 | 1.56 | 0.43 |
| of each eight words, only the bytes that vary | 0.45 | 0.33 | 0.25 | 0.08 | 0.03 |
| third differences, in bit planes (chosen) | 0.25 | 0.23 | 0.23 | 0.14 | 0.14 |

We prefer libraries, but none of these predicts a number from its neighbours, and that is where the gain is. Our first code
of our own did not either, and lost to Blosc in bytes. On one file of `wet`, first differences would leave 0.40, second 0.32 and
third 0.29. Each order costs rough data about a bit a word. Blocks of 16 words would leave 0.31. The chosen code finds no repeats, and
spends a byte on each 32 zeros, so it loses to LZ4 on the town, where little is left either way.

A parcel's numbers may start at any byte. So a sample of 31 blocks tries both word sizes at every offset.

Then whole runs: `wet` at shape 4x3 on 12 machines, 5,000 steps with `--save-every job=2`, three of each in turn, at a load of 80.
All digests agreed.

| | MB on the loopback, halos included | CPU seconds of the bulk lane |
|---|---|---|
| LZ4 | 4,762 to 4,929 | 6.2 to 6.9 |
| squeezed | 2,722 to 2,727 | 4.1 to 4.4 |

So it pays even on one host. The profile showed no other waste for each byte: the rest is the kernel's page cache for job saves,
TLS and waking threads. It has not been run on real machines.

Counting numbers shrink to almost nothing, which would flatter a link. So the benchmarks of large regions move noise.

## How a save travels

A seat offers a new save to its partner at once. Unless the user
fixes an interval or a log is full, no save is taken while a machine holds two.

A save travels behind the steps: its receiver asks for fewer pieces at a time whenever they begin to queue. The bulk lane squeezes each piece that
would lose an eighth or more. A partner keeps it so, *dormant*, until it writes a file or takes over the seat. Lost files are repaired one at a time.
