# Saves and halos on a slow network

The first runs at `district` were on 52 real machines with two cores each. Their packets pass through a tunnel
that uses those cores. A calm step took 5.75 ms, as did nested MPI's. But protection, which had cost 1% on one host,
cost 16%: 59.7 s against 51.4 s for 8,000 steps, with only six saves. The runtime believed that each had cost 0.2 s.

On the slowest machine, workers had about 105% of a core, and the agent, the tunnel and the kernel's network about
50%. That was for 19 MB/s each way. So a byte costs about ten times what it does on loopback, and every
trade-off that we had settled there was open again.

## What we found

- **Half of a save was rubbish.** Most saves fall where an epoch ends. The ring is then spent, and it is as large as the
  pod's own cells. So are the seams of the last batch.
- **Zeroing it was not enough.** A save drops pages of zeros, but the ring lies at both ends of each row, in runs of
  4,000 bytes, and never fills a page.
- **A copy filled the queues.** Its window was 6 MB, chosen to fill a loopback link, and the halos waited behind it.
- **One pod saved without pause.** One of its machines took four times as long to copy as the others. The interval
  came from the mean cost, so that pod began each save as the last one ended, and all pods waited for it.
- **Halos were twice as wide as needed.** A transfer is declared once, for the ring at its widest. On average a stage
  changes 55% of that at `box`, by count. MPI sends only what it has stepped.

## What we changed

| change | where |
|---|---|
| The flood model zeroes what is spent | `Strip::discard_leftovers` |
| The bulk lane packs a piece with LZ4, if a sample finds a sixth of it zero | since replaced by [squeezing](copying-saves.md#squeezing-numbers) |
| A copy's window shrinks when its pieces take 4 ms longer than the quickest did | `src/protocol/saves/copy_window.hpp` |
| The interval goes by the dearest pod, and a copy on a crowded machine counts for 0.6 of its duration, not 0.3 | `Board::save_cost` |
| A worker can limit one boundary's transfers to what it has changed | `arrive_with` |

These are runs of 3,000 calm steps, in turn, with `--crash-every 10`, so that saves come as often as they can.

| | wall time, s | saves in pod 0 |
|---|---|---|
| before, `--protect off` | 20.0, 21.0 | |
| before | 40.0, 30.2 | 5, 6 |
| narrow halos, `--protect off` | 21.2, 17.8 | |
| those, and zeros packed | 30.8, 23.8 | 6, 8 |
| and a window of 3 pieces | 25.1, 24.7 | 6, 4 |
| and a window of 1 piece | 23.9, 21.3 | 3, 3 |

A fixed small window would starve a fast or a long link, so the window follows the delay, as LEDBAT's does. With all
the changes, 10,000 calm steps took 6.42 ms each, between unprotected runs of 6.64 and 6.16. A later
run took 6.35, between 5.30 and 5.57, so saves may still be dear.

The same build varied by 8% from one minute to the next. So **the narrow halos' gain was not shown**: in four pairs a step
took 6.06, 6.32, 5.72 and 6.39 ms before, and 6.55, 5.32, 6.64 and 6.16 after. They stay for the bytes that they save.

## What we tried and dropped

- **Packing in the protocol**, as each reply is made (`e291938`, removed in `366bd04`). It ran on the agent's main
  thread, left the rings unpacked, and hid copies from the simulator's checks, which follow the pieces that arrive.
- **Packing everything, shuffled.** [Measured earlier](copying-saves.md#compression), it takes a third off wet cells. Here we
  estimate that it would gain 1%, and on a fast network it loses.
- **Less slack.** Calm, 50 steps gave 6.05 and 6.16 ms, 150 gave 5.75 and 6.71, 250 gave 6.83 and none 6.20. Under
  pauses, 60 gave 6.56 and 5.74, and 150 gave 6.04 and 6.37. That is all within the noise, so the default stays.
- **Keeping idle cores awake**, which [pays on one host](waiting.md). With a busy loop of the lowest priority on each core, calm
  runs took 31 to 32 s, against 17 to 18 s. So workers that share cores do not spin.

## What is left

Workers compute for a third of a run, because the slowest machine sets the pace. In one run the time that a machine
spent computing ranged from 2.8 to 11.4 s, partly by its share of the ring and partly by its speed. MPI suffers
the same. So [slow machines give way to spares](slow-machines.md).
