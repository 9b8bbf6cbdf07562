# The bytes that a stencil sends

Sizes and machines are as in [stencil-tiling.md](stencil-tiling.md).

## The problem

While they stepped, the threads got only 82 to 85% of the cores. The rest went with the traffic: a machine that sent and received 10 MB/s gave 9% of a core to the
agent, 21% to the tunnel and 12% to its host. MPI paid 28% of a core for 15 MB/s. A box's edge is 118 KB a step, and the links' code for saves left 47% of it, not the quarter that it had
left of the old, damped scheme.

## What a wet cell takes

Bits for depth, east flow and south flow on `wet` after 3,000 steps, computed with NumPy for blocks that each have the width of their largest error.

| predictor | depth | east | south | sum |
|---|---|---|---|---|
| third difference of the bit patterns along a row (the links' code) | 10.9 | 17.3 | 16.5 | 44.7 |
| extrapolation in floats from the three rows before | 10.7 | 14.2 | 15.3 | 40.2 |
| in floats from two rows, then a difference along the row | 8.9 | 14.4 | 15.0 | 38.3 |
| flows rounded to a grain, as integers, third difference along the row | 11.1 | 10.4 | 9.5 | 31.0 |
| **the same, less the row before, then a second difference** | 8.9 | 9.3 | 9.1 | 27.3 |

No exact code could gain more than 15%: a flow's nine lowest bits were noise from the rounding of depths. The scheme already moved water in whole grains, so those bits moved nothing.
The kernel now rounds its flows, at no cost in instructions ([flood-scheme.md](flood-scheme.md)), and the code finds a chunk's common grain by itself (`d08236a`). Any other floats
travel as their bit patterns. A staircase's second buffer goes as its difference from the first.

| from the median machine | before | after |
|---|---|---|
| `quarter`, `wet`, protected: KB a step, saves included | 103 | 62 |
| `district`, the same | 34 | 22 |
| `basin` at `quarter`, the same | 34 | 13 |
| `heat3d` at `trial`, with squarer boxes too: MB a step | 4.2 | 2.2 |

A leg at `quarter` now sends 4.5 MB, or 32 KB a step, and moves add a fifth. The synthetic water is smooth. On rough ground the depths and flows carry the terrain's own entropy, so expect less;
that was not measured.

## Left as it is

A leg's packets leave together, after the rim, and are copied twice more than they need to be. At 4.5 MB in 0.7 s, one copy is under 0.1% of a leg, and the wait for the network is 3%. [Cutting
them later](round-path.md#large-parcels) saved page faults, and no time that showed.
