# Links between agents

A step takes about a millisecond on machines with two cores, so what the agent spends on a 40 KB
halo comes out of the workers' time. All figures are from loopback in a 32-core AMD EPYC virtual
machine (Linux 7.3, 250 Hz, OpenSSL 3.0) that was busy with other builds.

## OpenSSL between our own buffers, not asio::ssl

`asio::ssl` makes one system call for each 16 KB record. We run OpenSSL as a filter, and write all
the records of one turn of the loop at once. An echo between two processes on one core, the median
of 20,000 round trips, over three runs (`taskset -c 30 polder-bench-os step`):

| | 100 B | 40 KB | CPU of one side, 40 KB |
|---|---|---|---|
| `asio::ssl`, bare bytes | 21 to 22 us | 120 to 124 us | 62 to 64 us |
| own buffers, with framing and the arena | 23 us | 67 to 72 us | 35 to 38 us |

The cipher alone, at 4.2 GB/s, accounts for 19 us of that CPU time. With the two processes on
different cores, a round trip took 96 us and 198 us: waking an idle virtual core costs more than all
our code. So we left the two cheap system calls that Asio adds to each frame, an empty read and an
empty poll.

The bulk lane moved 0.9 to 1.0 GB/s, for 0.8 to 1.1 CPU seconds a GB on each side. The profile was
45% libcrypto, 40% kernel and 9% copies. Kernel TLS could save the copies, but this kernel lacks it.

## A lost packet

A pod waits for its slowest frame, and a frame of one packet has nothing behind it to reveal its
loss. With nftables dropping 1% of packets, over 2,000 round trips of 40 KB:

| | mean | p99 | worst |
|---|---|---|---|
| the kernel's timeouts | 4.8 ms | 210 ms | 228 ms |
| bulk lane: `TCP_RTO_MIN_US` of 20 ms | 0.74 ms | 29 ms | 40 ms |
| step lane: 5 ms, and linear timeouts for thin streams | 0.36 ms | 15 ms | 20 ms |

The option came with Linux 6.15, so Debian 12's own kernel gets the first row. There, only a shorter
`rto_min` on the route would help, and setting that takes root.

## Cuts and deaths

After eight cuts of 0.3 to 9 s, the first round trip came 0.07 to 0.44 s after the healing on the
step lane, and 0.26 to 0.91 s on the bulk lane. Without the timeout options the step lane took 0.12 to
0.52 s, so the credit goes to dropping a silent link and dialling again every 250 to 1,000 ms.

A broken link is dialled again at once. From SIGKILL to the refusal took 1.3 ms at the median and 2.2 ms
at worst, in 100 runs. A dying process may close its link before its listener, so a reset during the
handshake means "try again".

## Reasoned, not measured

- **One link for both directions**, so that acknowledgements ride on the halo going the other way.
  Neighbours usually dial each other at the same moment. Letting the newest link win would lose or
  reorder the first frames, so the lower address chooses.
- **Handshakes run on the bulk thread**, for both lanes. Anybody who can reach the port can start one,
  and hundreds of agents call the root at start-up.

## The frames on a link

The dialler's
first record is a hello with the link version (5), the lane, both addresses and a stripe number. Frames follow:

| bytes | field |
|---|---|
| 4 | length of the header, at most 1 GiB |
| 4 | number of attachments, at most 1,048,576 |
| 24 each | each attachment's length (4 bytes, at most 256 KiB), whether a checksum follows (4), and that checksum |
| | the header |
| | the attachments, end to end |

A length beyond its limit ends the link. When two agents dial each other at once, the one with the
lower address sends an empty frame on the link that both are to use.

The bulk lane may use up to 16 connections, each with one stripe of a frame. There, every header ends in 24 bytes
that say which frame it belongs to (`src/os/net/stripes.hpp`). After those come each attachment's true length (4 bytes), and
a byte that says whether the receiver may leave them squeezed. An attachment that is shorter than its true length has
the form of `src/model/squeeze.cpp` or `src/model/record_code.cpp`, and the checksum of its plain bytes.

| | step lane | bulk lane |
|---|---|---|
| queued for one peer before frames are dropped | 64 MiB | 1 GiB |
| least retransmission timeout (200 ms before Linux 6.15) | 5 ms, rounded up to clock ticks | 20 ms |
| unacknowledged data ends the link after | 2 s | 4 s |
| an idle link closes after | 3 minutes | 3 minutes |
