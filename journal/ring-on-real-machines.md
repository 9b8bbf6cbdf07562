# The ring and the offices, on real machines

**The question.** The [storm of leaders](storm-of-leaders.md) was seen on 456 real hosts, and its cure only in the simulator and on one host. The simulator's cost of a message is fitted, and its result is sharp: 150 µs gives one eviction, and 200 a storm.
So only real hosts can tell whether 4,096 agents now start, step and finish with no live machine evicted. One host cannot hold them, and fewer than about 450 would have more agents on a core than the run that failed.

The same machines can also tell what `coast` waits for once its cuts come from the cost, which 12 machines do not show.

## The runs

457 virtual machines of one core, with AVX2 and tunnels on that core. Each row is one run of `coast` at 64x64, with 34,000 cells, `land=7`, 1,500 s and no rasters, at `bafc7d10`, in this order: faults, 4,096 agents, the release, calm.
The faults were `kestrel,gap=60,seed=9127`. Percentages are the median machine's.

| 448 machines and 8 spares | wall, s | first step, s | useful | waiting | outside | idle | sent, MB | restart, s |
|---|---|---|---|---|---|---|---|---|
| `40150740`, 201 pauses and 3 crashes | 186.0 | 16.0 | 20% | 41% | 22% | 6% | 1,088 | 1.0 to 4.2 |
| now, 166 pauses and 2 crashes | 152.8 | 14.5 | 24% | 44% | 13% | 9% | 1,021 | 1.6, 2.3 |
| now, calm | 135.6 | 9.3 | 27% | 42% | 12% | 9% | 906 | |

The last two had the same digest and files. The release's digest was not checked.

**That is 0.82 of the release's time, where the aim is 0.25.** The [model](stencil-census.md) had predicted 55 s and over 70% useful, so it lacks whatever matters most.
The new schedule took the time outside the stencil from 42 s to 20 s, and the waiting only from 76 s to 67 s. The calm run waits as much, so the cause is not the faults.
No machine was useful for over 38% of the calm run, and all waited for 21% or more. So no one slow box sets the pace throughout. Guesses, none of them tested:

- Halos are large and travel on the same core, so each leg waits for a chain of neighbours' packing, agents and tunnels. A machine still sends ten times its state.
- The slowest machine changes from leg to leg, by stolen time, and banks are too shallow at a reach of 9 to hide that.
- Some machine spends 21% of its time planning, and its group waits for it.

The run with faults took 17 s longer than the calm one, for its pauses, two crashes and a third rollback: the keeper m2 was evicted after 8 s, with no crash of the schedule to explain it.

## 4,096 agents

**They still do not finish.** With 64 spares and no faults:

| s from the launch | |
|---|---|
| 7.7 | the plan |
| 14.5 | all workers run, and all pods are protected |
| 54 to 109 | 18 live machines are evicted. The first two and a later one are the keepers, m1, m2 and m0 |
| 102 to 124 | pods report a step |
| 183 | the job halts: a machine "could not tell the control store of a new input for 60 s" |

The earlier run, of `wet`, evicted 196 in 170 s, mostly leaders. `wet` reads no files, so the two are not alike.
The next limit seems to be the ledger of inputs: each of 4,096 agents tells the control store of the files that it reads, and the keepers share their cores with eight other agents. The simulator has no inputs, and so could not show it. A likely cure is to pass inputs through the envoys, with each name once.

## Earlier runs, with a crash in every pod and with rasters

This is `coast` at 64x64 with 34,000 cells on a side, on 448 virtual machines of one core and 8 spares, at `ba91a6cb`. Their traffic goes through tunnels that use the same core.

```sh
polder-bench machine --index $I --hosts 'host[0-455]' --data DATA --out OUT \
    polder,thousand,coast,none,machines=448,spares=8,agents=1,land=7,--no-rasters,burst=35
```

| seconds from the launch until | calm | a crash in every pod after 35 s |
|---|---|---|
| all workers run | | 2.0 |
| the first step | 7.8 | 7.8 |
| all pods have a new view | | 37.1 |
| the last hand-back to a spare is protected | | 85.5 |
| the digest and the files, which were the same | 62.3 | 99.0 |

In so short a forecast the median machine computes for only 12% of the time. It waits for its neighbours for 32%, and spends 41% outside the stencil, on the start, the reviews of the time step and the results.
At 16,000 cells and `duration=300`, the job took 74 s with its 3.7 GB of rasters.

With `machines=4096,spares=64,agents=10,cells=16000,burst=100` and `--dead-after 3`, at `2796ca0c`, pods began to step after 57 to 110 s. Live machines were evicted, and the job had not finished after 330 s ([more](keepers-work.md#do-4096-agents-finish)).
