# What the forecast waits for on real machines

**The question.** On 448 real machines the median machine [waited for 42%](ring-on-real-machines.md) of a calm `coast`, where the model and one host show about half of that.
What does it wait for? One host has no tunnels, no stolen time and no uneven processors, and 12 real machines do not show it.
The smallest fleet with the same boxes, the same pods of seven machines and several groups of planners is a quarter: 112 machines at 16x64, with 17,000 cells.

## The runs

115 virtual machines of one core, AMD EPYC with AVX-512, with tunnels on that core. Each row is one run of `coast` with `land=7`, 1,500 s and no rasters, on 112 machines and 2 spares.
The three groups ran on different machines. Percentages are the median machine's.

| | wall, s | useful | waiting | outside | sent, MB | a cell, ns |
|---|---|---|---|---|---|---|
| `5563cb6f`, calm | 88.3 | 32% | 30% | 11% | 879 | 13.6 |
| the same with `--protect off` | 88.0 | 32% | 31% | 12% | 720 | 13.2 |
| | | | | | | |
| `40150740`, calm | 119.0 | 24% | 31% | 22% | 1,030 | 13.6 |
| a draft with a reach for each side, timed costs, kept blocks and the fused pass; calm | halted after 46 s of work, at 53% | | | | | 9.3 |
| the same under `kestrel,gap=30,seed=311`: 112 pauses and 3 crashes | 99.9 | 22% | 46% | | 635 | 9.2 |
| | | | | | | |
| `4672ed7a`, with rarer jumps of the cuts; calm | 72.2 | 24% | 48% | 11% | 378 | 8.3 |
| the draft again, calm | 55.3 | 25% | 40% | 13% | 413 | 5.8 |

The first two and `4672ed7a` had one digest and the same files, and the draft's two finished runs another.
The draft also had a rule for [slack water](flood-slack-water.md) whose limit then failed the bound on accuracy, so its cells are cheaper than today's. The rarer jumps left one machine with 2.5 times its share for 30 s, and were taken back.

**Saves are not the cause,** which was our first guess. The timelines' critical path is: of its 85 s, 35 are stepping, 15 packing, 14 loading the ground that a box has gained, and 8 moving cells or waiting for them.
So nearly half of it came from cuts that move, on large and mostly dry boxes.

We also guessed at page faults, since the hosts spent 37 s in the kernel for 85 s in programs. On one host a worker makes about 90,000 in a run, spread over a dozen places, and the code for packing is already vectorized. We changed neither.

With three crashes, the path of 96 s had 38 s of stepping for 19 s of the workers' CPU. The rest of that went to pauses, stolen time, agents and tunnels. A crash cost 4.0 to 8.3 s: 0.8 to notice, 1.3 to restart and 2.3 to replay, at the median.

The draft's first calm run halted since [one link](bugs/a-stuck-step-connection-halts-a-calm-job.md) between two leaders carried nothing more one way, while TCP saw no fault.

A forecast of 150 s with its rasters, at 16,000 cells, took 66.8 s and spent 81% of it outside the stencil. It wrote 2.8 GB in 11,290 files, to a disk that takes 330 MB a second or more.
