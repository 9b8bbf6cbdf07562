# Running ahead, and planners in a tree

This replaces the single leg of slack in [tiling](stencil-tiling.md) and the census in [moving cuts](stencil-balance.md). Its threads and its survey of rest have since given way to [one graph of tasks](stencil-task-graph.md), and its upper planners and jumps to [a census](stencil-census.md).

## The problem

On 448 one-core machines a cell took from 3.1 to 8.7 ns, by machine and by moment. The median machine waited for over a third of the time, and we had 44% of the roofline.
A machine had slack for under one leg, and the cuts followed it four or five long legs later. [The deferred heart](stencil-slack.md) had added half a leg, and gained nothing.

Every machine also did work for each other one. It heard all reports, placed all cuts (a projected 11 to 190 ms for a census, in fleets of a thousand to 4,096), tried every box as a partner in each leg,
and saved all cuts.

## Two rigs

Neither gives a forecast's speed. Both give the share of the played cores' arithmetic that a run has used.

- `bench-uneven` runs real agents and the real library, protected. Its kernel sleeps for as long as a played core would take. A core takes 3 to 5.3 ns a cell, and 1.7 times that
  for half of the time, in spells of 2 s. The fleet has 1.14 pauses a second. With 48 boxes of 765 cells square, the old library waited for about a third of the time, as it had on the real machines.
- A model in virtual time drove the real planners, schedule and `next_growth`, with volumes in place of cells. It was within 3 points of the first rig in both cases that we compared. It was not kept.

Neither plays cores that share hardware, where a thread that waits lends its time to its sibling. The deferred heart's model was too hopeful, perhaps for that reason.
The rig's pauses stop the kernel and not the agent, and its halos are nearly empty. [Real machines](#on-twelve-real-machines) showed what else it leaves out.

    polder run --shape 8x6 --local 48 --dead-after 10 -- bench-uneven --seed 101

| seed | 1 | 101 | 102 | 103 |
|---|---|---|---|---|
| the census | 63.3% | 59.6% | 60.2% | 59.9% |
| the first version | 88.1% | 87.8% | 86.5% | 83.3% |

The constants were chosen on the model's seeds 1 to 4.

## The options

| option | verdict |
|---|---|
| Many tiles for each machine, which neighbours take from each other | Not built. `own` gives one box, and cannot communicate, so tiles would have to go home at the end of every advance |
| Longer legs | The slack peaks at 1/18 of a box's side, in steps, and the cuts follow later still |
| Short legs, running ahead within a superstep only | Built first. It changes no callback's meaning. But all that was gained is lost at each superstep's end: 70.6% on the rig |
| The same, with supersteps of 4 s | 86.5% in the model. A crash would cost several of them |
| Stop running ahead only where a save is due | Not built. A worker would need notice of each save, and frequent saves would bring the loss back |
| **Short legs, running ahead past saves** | Chosen: 88.1% |

A machine that waits steps the pyramids of later legs, on cells that it is sure to keep. That is up to a sixth of its side, in steps. Before it takes a cell past a superstep's end, it copies it.
A save reads those cells from the copy, so saves, footprints and packets never depend on timing, and nothing of it is observed or replayed.
The price is up to one more copy of the fields and records, and `settle_before`: a program that counts must keep its counts by step.

Our first wrong guess was that the end of a superstep would cost about 5%, since its waits are local. The model showed 20 of the 24 points of waiting in the last three of eight legs.

## What each part gains

In the model, with 48 machines. The first group has supersteps of 12 s, so that their ends hardly count.

| | share |
|---|---|
| short legs and the planners, with no running ahead | 70.1% |
| running ahead by at most 4 legs; 8; any number | 85.0%; 88.3%; 89.0% |
| more work for each leg that a machine is ahead: none; 4%; 8%; 12% | 85.8%; 89.8%; 89.0%; 87.0% |
| the recent speed alone, in place of the lower of that and the lasting one | 87.0% |
| if nobody had to wait for a planner | 88.6% |
| no pauses; no changes of speed | 90.0%; 96.6% |

| past supersteps' ends | 48 machines | 448 | 48, with boxes of 2,450 and 0.4 of the time for a cell |
|---|---|---|---|
| supersteps of at most 1 s | 90.5% | 86.2% | 91.7% |
| 0.6 s | 90.1% | 86.0% | 85.5% |
| 0.3 s | 84.5% | 81.5% | 79.5% |

So feedback on the lead, which gained 1% under the census, now gains 4 points, and needs no clocks. With boxes of 765 and 0.4 of the time for a cell, the share is 81%: the slack is then shorter than a pause.

## The planners

A planner cuts its own box among about 16 children, and learns its neighbours' cuts from its partners in the same tier. A machine is told only its next box and its partners'.
All notes ride on the exchanges, one hop in a leg. That delay is harmless higher up, since the speed of 16 or 256 machines together changes slowly.

While machines run ahead, a cut moves at most a twelfth of a box in a leg. In every 32nd superstep, and at the start of an advance, it may go anywhere or turn.
A stride of an eighth gave 87.9%, a twelfth 89.9% and a 48th 89.0%.

Each worker still computes the equal cuts of the whole fleet, a few times as it starts.

## On twelve real machines

The first version ran at `trial`, with two cores a machine, on `wet` under `pauses`. **It gained nothing.** In two rounds a step took 20.6 and 19.1 ms, the census 17.7 and 19.5, and MPICH 17.6 and 20.5,
for a roofline of 13.3. Waiting fell from 9% to 2%. But idle cores rose from 12% to 22%, the bytes sent from 348 to 556 MB, and a cell from 4.55 to 5.06 ns.
The rig has one thread a machine and free bytes, so it had shown neither.

**Idle cores.** Each thread keeps to a column of tiles. A long leg had several runs of steps, so two threads could share the last column. A short leg has one run, and left that column, and every thin ring, to one thread.
Columns now advance together, each a twelfth of its length behind the one before. On two machines of two cores, with another program taking each core for 2 ms in about 14:

| | idle, of the time spent stepping |
|---|---|
| the census, or legs of 110 steps | 14 to 16% |
| the first version | 27 to 30% |
| columns that advance together | 19 to 20% |
| runs of 4 steps in thin zones, in place of that; as well (dropped) | 18 to 19%; 18 to 21% |
| columns together, and running ahead by a whole leg at a time, not a sixth | 17% |

Several threads now take half a leg at a time.

**Bytes.** A cut that moves further than the leg's steps sends whole cells. With boxes of 2,450, the model sent 10.3 values a step for each cell of a box's side, and 2.9 with cuts that hardly moved (at 87.7% for 95.2%).
A machine's recent speed is now a mean over half of the time that a stride's steps take, up to 1.5 s. With an error of 2% left alone, and legs of 16 steps for 12, that gives 5.9 values at 93.7%.
Small boxes kept their 91%.

## On one host with 32 cores

`box` under `pauses`, with AVX2, `85df54e1` in turn with `eae0e66e`. The flood's kernel also changed between the two. The host was busy in the first two rounds, in which the new commit's runs,
which had MPI's among them, passed our time limit and left no report. This is the third round, and its step times were lost from the log, so no lead is known.

| median machine | the census | now |
|---|---|---|
| `wet`: useful; idle; waiting | 80%; 4%; 0.4% | 77%; 12%; 0.6% |
| `wet`: ns a cell; MB sent | 14.6; 80 | 15.9; 93 |
| `heat3d`: useful; idle; waiting | 59%; 6%; 4% | 63%; 7%; 1% |
| `heat3d`: ns a cell; MB sent | 0.77; 587 | 0.83; 527 |

**Where cores are even and nobody waited, short legs only cost.** By those shares `wet` is about a tenth slower, and `heat3d` the same. With the census, `heat3d` took 54 ms a step, and MPICH 42.

Small floods on all 32 threads took 1.3 s (150 cells square, 8,000 steps) and 1.9 to 2.6 s (400, 4,000), against 0.9 to 1.1 and 1.3 to 1.7. That commit gave them tiles of as few as 8 rows,
which we then took out again, though the run does not show that they were the cause. Either way they use only a small part of 32 cores.

## On 48 real machines

At `quarter`, on `wet` under `pauses`, `3956bcae` took 25.1, 26.1 and 26.1 ms a step. The census took 21.0, 23.7 and 20.6 with an earlier kernel, and MPICH 26.3, 29.3 and 27.8, for a roofline of 15.2.
**So it was slower than the census,** though part of that is the kernel. Waiting fell from 13% to 5%. But idle cores rose from 11% to 17%, planning from 0.9% to 2.6% and the bytes by half, and a cell in place took 1.17 times its time in the cache.

We had charged a leg one step for its pass over memory, and nothing for its threads' waits, which gave legs of 16 steps. It is now charged two, and three more with several threads. Those are round numbers from these losses.
They give legs of about 40 steps at `quarter`. On two machines of two cores with such boxes, on a busy host, three rounds in turn:

| legs | s | ns a cell |
|---|---|---|
| as they were | 6.7, 6.9, 7.2 | 7.0, 7.1, 7.5 |
| now | 6.4, 7.2, 7.0 | 6.8, 7.6, 7.2 |
| of 140 steps | 6.3, 7.1, 6.7 | 6.6, 7.6, 7.1 |

That is within the noise, and **the change has not been run on real machines.** The rig gives 85.5, 87.1 and 86.0% with it, for seeds 101 to 103.

## Barriers between advances

The flood reviews its time step every 32 to 1,024 steps, between two advances. That is a superstep's end through which nobody runs ahead, and a flat barrier too.
`Rules::review` takes the collective inside one advance. On the rig, with 4,096 steps and one run each:

| a collective every | the census | now, between advances | now, as a review |
|---|---|---|---|
| 128 steps | 53.4% | 56.0% | 70.4% |
| 1,024 steps | 55.5% | 76.6% | 81.2% |

The flood does not use reviews yet. Its clock would have to choose a period's step one period earlier.

## What it does not mend

- **`--exchange-every 500`.** In the model with boxes of 2,450, it gives 76% where the default gives 96%. Speeds change within a leg, and the cuts follow four legs later.
  Following only a minute's mean speed gave 81%. Machines would need short legs within their pod.
- **Memory.** Nine machines with 172 MiB of fields peaked at 1,129 MiB with their agents and saves, and at 1,439 before, in one run each. Two buffers and the copy are already three times the fields.
- **Bytes.** Shorter legs send as many in a step as long ones did, and moves add more than they did.

We feared that running ahead in thin rings would slow the kernel. On four machines of one busy core each, `wet` took 8.7 to 9.3 ns a cell for 9.3 to 9.6 before,
`basin` 7.6 to 8.0 for 7.1 to 7.9, and `heat3d` 0.55 for 0.56 to 0.58. That is one run each, and within the noise.

## Questions for 16 real machines

One host has no uneven cores and no Zen 5. Is a cell in place dearer than with the census because of the kernel, or of the thin zones? Where does a machine's time go, by a profile?
And what pace does the flood keep with an eighth of its machines gone and no spare, which needs cores of its own for each machine?
