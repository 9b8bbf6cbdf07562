# Starting a forecast on many machines

## The problem

The first run of `coast` on 49 real one-core machines, with nine workers each, took 30 to 40 s to its first step, and 14 s to step again after a crash. The synthetic floods took 2 s to start there.
All our timings of loading had used one machine, or one worker a machine. `--shape 3x24 --local 9` on four cores showed the same: 15.6 s of 27 passed before the first superstep.

## What each change gained

16 million cells, 79 steps and all results, with no shared folder. One run each, on four cores of a busy host:

| | until the first superstep, s | whole run, s | CPU, s |
|---|---|---|---|
| before | 15.6 | 27.2 | 95 |
| fewer and cheaper questions to the agent, and no early rasters | 4.7 | 16.2 | 53 |
| the same, before the next change, in another run | | 14.5 | 49 |
| one worker of each machine reads the scenario (and the stencil's graph of tasks, which came in between) | | 10.3 | 32 |

On 48 real machines with 21 workers on two cores each, `coast` then started in 3.5 s. Here, 144 workers on 16 machines reached their first superstep in 1.1 s. With nine workers a machine, a crash's restart took 0.25 to 0.35 s.

### Questions

Under `polder run`, each `stat` is a question to the agent. To see that no result replaces an input, every worker compared each result's name with each text of the scenario, the 100 gauges' names included.
Each file is now looked at once. And the agent named a path by going through all inputs that it knew, which grew with the tiles. It now looks up the path's own folders.

### Workers that only lend their core

Each spent 0.2 s: 40% in loading GDAL's libraries, 16% on samples of the terrain, and the rest in small parts.

| option | verdict |
|---|---|
| make reading cheaper | No part is large enough. |
| a saved flag that says who holds cells | On the way back in, a worker would need the save's value before its first loop. |
| **rank 0 broadcasts an `Outline`, and a worker reads the scenario only when the stencil first asks it for cells** | Chosen. That also covers a worker that still holds cells after a resume on fewer machines. |

The first version made its model in `prepare`, and crashed, as the stencil may ask `rests` first. A scenario with structures is still read by all, since all declare their nodes.

### A terrain of 2 TB

With 270,000 cells square in 70,000 tiles, reading the scenario took each worker 4.8 s and 360 MB, which every crash would have cost again. It now takes 0.28 s and 98 MB.

| cause | share | remedy |
|---|---|---|
| GDAL parsed the VRT, wrote it out, and we parsed that | 69% | `WideVrt` finds each tile's place in the text, and gives GDAL a VRT of only the tiles nearby. All meaning stays GDAL's, where a parser of our own would have had to copy it. |
| seven samples of the terrain each decoded a checked block of 4 million cells | 27% | A sample is checked as a part of its own. |

Rank 0 also laid each version of a live rain grid over all cells, to check its pixels. A vote of all workers would have split the look at the feeds over two supersteps. It now checks the rectangle of pixels around the
terrain, and goes down to cells only where that has a hole.

## Results without a shared folder

On 448 real machines, the rasters of 16,000 cells square took 62 s of a run's 108, in about 38 turns of 64 MiB. We had expected the editor's one core to be the limit, but it was idle for 70% of that time.
We then blamed the boundaries, at 0.5 s each. That was mostly wrong too: with a quarter of the turns it still took 51 s, or under 50 MB a second into the editor. What limits that is not known.

| change | by itself |
|---|---|
| A turn takes blocks from all pods, and its bytes are copied once less | 1.70 and 1.74 s became 1.09 and 1.24 s, for 41 million cells on nine local machines |
| A turn has 4 MiB for each pod, up to 256 MiB | with the row above, from 62 to 51 s on 448 real machines, one run each |
| The first `so_far` rasters wait a second for each million cells, and not 3 s | a short run no longer writes its rasters twice: about 2 s at 41 million cells |

## What we did not build

- **The review inside one advance.** We had blamed `keep` for the 12% of all CPU in `memcmp`. It was the stencil mirroring dry ground, which [its graph of tasks](stencil-task-graph.md) has ended.
  `Rules::review` has one period for a whole advance, and the periods of a short run all differ. In a long run the stencil's rig promises 77 to 81%, but the tables are due at nearly every period there, and would end the advance.
  It needs a clock that keeps its step within a band, and tables that travel in the review's collective. [It has since been built](flood-schedule.md).
- **Frames and results beside the steps.** They are bound by the same cores. Syncing 1,955 files takes 0.03 s on a quiet disk, although one run on a shared disk waited 6 s. Syncing 64 at once was no faster than 8.
- **Boxes without an `all_gather`.** It is 131 KB for each worker at 4,096, once for each frame.

## Against other models

Test 4 (80,000 cells, 5 hours) and Carlisle (143,488 cells, 2 hours), both with walls all round, so that all models solve the same problem. The others were built in single precision with `-O3 -march=native` and OpenMP.
[The manual](../docs/performance.md#a-forecast-from-files) has the times. The target of 3 times LISFLOOD-FP's fastest mode is met. **That of 15 times the fastest full model is missed,** at 14.5 and 10.2 times SFINCS.
Peak depths differ from ours by at most 7 mm on Test 4, on average. On Carlisle they differ by 0.12 m (SFINCS) to 0.41 m (TRITON).
