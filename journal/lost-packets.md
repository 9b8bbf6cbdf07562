# Lost packets on kernels before 6.15: not solved

## The problem

Debian 12's own kernel refuses the two options that shorten TCP's timeouts ([links](links.md#a-lost-packet)). A packet that is lost with none behind it then waits 200 ms.
With those options refused by a preloaded library, 5% loss on all links left 54 to 62% of a stencil's pace, where the new kernel lost nothing that we could measure.

## Options

| option | verdict |
|---|---|
| a shorter `rto_min` on the route | takes root |
| small frames twice, on two connections or over UDP | Not built. It doubles the links of a large fleet, or needs its own encryption |
| **after a frame, send empty ones until it is acknowledged** | Built: [the patch](lost-packets.patch). The receiver's answer to a later packet reveals the loss at once. It needs no new message, and starts only once a lane has lost 0.3% of its packets |

## What it gained

A stencil whose kernel sleeps, on 12 machines in network namespaces, for 20 s. Both versions ran side by side on four cores, of a host at a load of 240 to 330. The calm pace was 4.65 supersteps a second.

| loss | without | with |
|---|---|---|
| 5% | 2.45, 2.5 | 3.2, 2.7 |
| 2% | 4.2 | 4.2 |

That is too little and too uneven for new code on every link, so it is not in the product. The patch's own test has never been run.

Our guess was that most waits are for a lone small frame. We did not trace the rest. Probably the congestion window shrinks to a few packets, so that the empty frames queue behind a halo, and a lost repeat still waits for the timeout.
The next step is to count the timeouts by lane.

One lossy machine is another matter: [it is swapped](who-is-waited-for.md) or evicted on either kernel.
