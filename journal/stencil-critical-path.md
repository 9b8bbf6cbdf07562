# What a forecast's machines wait for

## The problem

On 448 real machines the median one [waited for 42% of a calm `coast`](ring-on-real-machines.md), where the model had predicted over 70% useful. `--summary` cannot say for whom.

So agents and workers can now keep a timeline, and `bench/critical-path` follows the waits back from the end ([how](../bench/README.md#what-a-stencil-waits-for)).
The agent notes when it seals a round, gets a batch and delivers. The batch that came last names the next machine on the path, so no two clocks need agree.

## What it showed

One run of `coast` with 17,000 cells on 112 virtual machines of one core, at `5563cb6f`. It took 88 s, and as long without protection. Their speeds differ by up to a factor of two, and tunnels share the core.

| s | on the critical path | CPU of the mean machine |
|---|---|---|
| stepping | 34.7 | 29.6 |
| packing and unpacking | 15.4 | 3.6 |
| loading constants | 13.7 | 1.4 |
| moving cells in memory | 3.1 | 0.5 |
| cells on their way | 4.7 | 10.6 for the agent and the tunnel |
| saves and `keep` | 1.5 | 0.8 |
| the planners' notes and collectives on their way | 0.6 | |
| the start, the end and the rest | 10.2 | |

**The path runs through the largest, driest boxes, and not through deep water.** The mean machine was busy for 0.34 s of a leg that took 0.46.

- Every cut swung by 99 cells in each leg, and could move by 124, since some water is deep. A box of 7,000 by 1,200 gained up to 1.5 million cells in a leg. It loaded their constants, and often laid all its rows out anew, which took up to 0.5 s. A lap leaves out such moves, so no planner knew.
- The flood's `cost` was wrong by a factor of 2.3. Rain on land took 6 to 9 ns a cell, the shelf 14 to 21, and both counted as 1. Canyons took 30 to 70.
- The speeds absorbed that error, as planned. But a re-cut then took a machine's "speed" to other ground. The planners mended the balance along fixed axes, which left boxes like 2,293 by 136 cells, in water whose halo is 99 wide.

Of our three guesses, the halos were right in part. Stolen time was 6%. Neither saves nor the notes' way mattered.

## The model

It had known the true cost, charged nothing for resting cells in a halo, and little for moves. It now has the land of `coast`, a wrong guess of the cost, and prices from that run.
It then takes 81 s with 42% useful, where the real machines stepped for 77 s with 38%. That is a fit, and no prediction.
