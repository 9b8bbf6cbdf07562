# The stencil library on one host

The library was tuned on real machines with large boxes ([tiling](stencil-tiling.md)). This checks it where boxes are small and all
machines share a host. The aims were a lead of 1 over the best MPI at `box`, and Test 4 on six machines in at most 1.3 times the time of one.

| at `8924a5f`, median of three rounds | | |
|---|---|---|
| `box`, `wet`, calm: lead | 1.21 | but 0.67 in one earlier run on another host |
| `box`, `basin`, calm: lead | 1.19 | but 0.86 in one earlier run on that host |
| Test 4 on 2 m cells: `2x3` over one pod of 6 | 1.57 | missed |

All timings are from virtual machines with 32 AMD EPYC cores that ran nothing else, on hosts with other tenants. There were three in
turn, here A, B and C. Compare only within one.

## Against MPI

    bench/polder-bench local polder,box,wet,none,steps=10000 nested,box,wet,none,steps=10000,exchange={16,32,16\,--no-overlap}
    bench/polder-bench local polder,box,basin,none,steps=16000 nested,box,basin,none,steps=16000,exchange={16,32}

On C at `8924a5f`, with Open MPI. The second round ran backwards, and all digests were right.

| ms a step, by round | `wet` | `basin` |
|---|---|---|
| Polder | 2.020, 1.879, 1.934 | 0.770, 0.778, 0.744 |
| `nested`, 16 | 2.473, 2.391, 2.390 | 1.051, 0.927, 1.096 |
| `nested`, 32 | 2.518, 2.471, 2.490 | 0.967, 1.085, 0.873 |
| `nested`, 16, `--no-overlap` | 2.346, 2.331, 2.332 | |
| lead | 1.16, 1.24, 1.21 | 1.26, 1.19, 1.17 |
| lead by wall | 1.14, 1.19, 1.15 | 1.18, 1.12, 1.10 |
| roofline share | 71%, 71%, 68% | |

**The lead depends on the host.** The search for MPI's setting ran on A at `56ebdc9`, with `steps=6000` and one run of each:

| ms a step | Polder | exchange 8 | 16 | 32 | 64 | lead |
|---|---|---|---|---|---|---|
| `wet` | 2.043 | 2.450 | 1.370 | 1.503 | 1.664 | 0.67 |
| with `--no-overlap` | | 1.614 | 1.599 | 1.598 | 1.625 | |
| `basin` | 0.739 | 0.900 | 0.876 | 0.632 | 0.949 | 0.86 |
| with `--no-overlap` | | 0.898 | 0.691 | 0.746 | 0.865 | |

Polder's step was the same on A as on C, and its legs hardly changed in between, from 105 steps to 102. It is MPI that moved, from 1.4 to
2.3 ms. On B, with 3,000 steps of `wet`, it took 2.43, 2.42 and 1.93 ms at 16, and 2.52, 2.45 and 2.49 at 32. The roofline was 1.19 ms on A,
and 1.3 to 1.45 on B and C. Our guess, untested, is that MPI goes at its slowest core's pace and that A's cores were even. So Polder is
ahead where MPI gets 60% of the roofline, and behind where it gets 75% or more. MPICH and other numbers of ranks were not tried.

On `wet` a machine spends 78% of the wall time in the kernel, 7 to 9% waiting, 7% in starting and ending, and 2 to 3% each idle and packing.
The kernel takes about 3.0 ns a cell, against the roofline's 2.2 to 2.7.

### What did not help

    polder run --shape 4x6 --local 12 --summary -- polder-flood --synthetic wet --cells 3584 --steps 3000

We suspected that short runs of steps pass tiles from core to core, and that a tile of 512 KiB overfills a second-level cache of that size.
These are on B at `6a0beaa`, with the constants of `sweep.cpp` changed. Starting and ending take about 1.5 s of each.

| | wall, s | ns a cell | `basin`, 6,000 steps: wall, s |
|---|---|---|---|
| as it is, first in each round | 7.90, 7.35, 7.48 | 3.14, 2.92, 2.99 | 6.26, 6.10, 6.26 |
| as it is, last in each round | 7.74, 7.40, 7.44 | 3.06, 2.90, 2.94 | |
| short runs of 16 steps, not 4 | 7.96, 7.54, 7.68 | 3.13, 2.96, 3.06 | 6.44, 6.54, 6.14 |
| of 32 | 7.46, 7.35, 7.85 | 3.05, 2.88, 3.15 | |
| a whole leg in each run | 8.30, 8.28, 8.31 | 2.98, 2.93, 2.98 | |
| tiles of 256 KiB | 7.59, 7.59, 7.67 | 3.12, 3.05, 3.03 | 6.40, 6.31, 6.27 |
| the same, with short runs of 16 | 7.87, 7.30, 7.54 | 3.23, 2.94, 2.94 | |
| tiles of 1 MiB | 7.37, 7.63, 7.02 | 3.01, 2.99, 2.76 | |
| tiles of 768 columns | 7.51, 7.37, 7.12 | 2.89, 2.78, 2.83 | |
| no fetching ahead | 7.93, 7.80, 7.32 | 3.15, 3.11, 2.96 | |

Both suspicions were wrong. Wider tiles save about 5% of the kernel's time, but the wall time stays within the noise, and they made no
difference on real machines. So nothing changed.

Nor does the leg matter much at `box`. On A, 12,000 steps with legs of 32, 64, 105 (the default) and 128 took 27.4, 26.0, 25.0 and 24.1 s on
`wet`, and 12.5, 11.5, 11.0 and 11.4 s on `basin`. That host was busy with other tenants then.

## Test 4 on 2 m cells

This is the Environment Agency's Test 4 on a flat grid of 500 by 1,000 cells, with six gauges and no `time_step`.

    polder run --shape 2x3 --local 6 --summary -- polder-flood scenario.toml --out results

| s from the launch | `2x3` on 6 machines | `6` on 6 | `6` on 1 | `2x3` over `6` on 1 |
|---|---|---|---|---|
| A, `56ebdc9`, legs of 81: to the exit | 17.73 | 16.50 | 9.35 | 1.90 |
| the same, `--exchange-every 96` | 16.55 | | | |
| the same, `--exchange-every 32` | 11.53 | | | |
| C, `8924a5f`, legs of 35: to the exit | 12.00, 13.57, 14.69 | 12.11, 11.43, 14.02 | 7.86, 8.41, 8.72 | 1.53, 1.61, 1.68 |
| the same, to the last file | 11.38, 12.94, 14.01 | 11.51, 10.84, 13.37 | 7.65, 8.24, 8.50 | 1.49, 1.57, 1.65 |

All had one digest. With legs of 81 steps, one machine did useful work for 23% of the time and another for 56%, and they waited for 17 to 42%.
A cut swings by a leg's length, which was half of a box's height, and only part of the grid is wet. Since `6a0beaa` the plan charges for gaps
that take more than a fifth of a leg. That limit is a round number near the better of the lengths tried. It leaves the legs of `trial`,
`district`, `quarter`, `fleet` and `thousand` as they were. It shortens those of `tiny` from 76 to 48 and of `crowd` from 86 to 41, which we
did not time.

The single run with legs of 32 had promised a ratio of 1.23, and the three rounds did not bear it out. What is left, in shares of the wall time:

| | `2x3` | `6` on 1 |
|---|---|---|
| the kernel | 46 to 62% | 84 to 86% |
| waiting | 9 to 20% | 0, and 5% idle |
| packing | 5 to 11% | 0 |
| outside: reviews of the time step, and files | 10 to 13% | 5 to 7% |
| starting and ending | 9 to 11%, or 1.35 s | 0.1 s |
| planning | 2 to 5% | 2% |

Pods cost little or nothing: one pod on six machines took 1.01, 0.84 and 0.95 of the time of two. The price is for having machines, which
pack halos, start etcd and cannot take each other's tiles. No single part is large enough to reach 1.3.

## Against earlier commits

    polder run --shape 4x6 --local 12 -- polder-flood --synthetic wet --cells 3584 --steps 6000

In turn on C, from the launch to the exit. Each commit repeats its own digest. No two have the same, as the arithmetic has changed.

| | s | over `8924a5f`, by round |
|---|---|---|
| `8924a5f` | 14.16, 12.34, 13.57 | |
| `6da13b4` | 24.33, 21.86, 23.59 | 1.72, 1.77, 1.74 |
| `e4b42d5`, the baseline | 45.97, 41.27, 40.18 | 3.25, 3.34, 2.96 |

## Again at `16c1dca`

On one host, three times in turn with the baseline. With `--steps 3000`, the command above took 7.39, 7.24 and 7.79 s, and the baseline 21.2, 20.0 and 22.3: 2.87, 2.77 and 2.87 times as long.
Starting weighs more in so short a run. MPI's setting was not searched again.

| ms a step | Polder | `nested` |
|---|---|---|
| `wet`, 6,000 steps, exchange 16 | 1.976, 1.959, 2.078 | 2.501, 2.374, 2.523 |
| `basin`, 10,000 steps, exchange 32 | 0.727, 0.795, 0.755 | 0.980, 1.127, 0.935 |
