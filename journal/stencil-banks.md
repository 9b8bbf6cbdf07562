# Deep banks, and a reach for each box

## The problem

A crash sets one box back by its restart and its replay, 4 to 20 s on real machines. The others [run ahead](stencil-running-ahead.md) meanwhile, and so *bank* work, but that hid only 2 to 3 s.
A bank ended with the next superstep, which had four legs. And each leg's pyramid was inset by a twelfth of the box, since a cut might move so far. Physics allows a box of side N to bank N/6 steps, over its reach.

## The design

- A cut moves at most 1.25 times as far as a change travels in a leg, by the advance's own reach. Legs that may belong to the next advance are planned with the least of those limits.
- A superstep lasts until a change has crossed a sixth of the box, for at most 4 s by `cell_time` and 16 legs. With a long reach it is shorter than before, so saves and progress come more often.
- A stencil's first three supersteps stay short.
- Jobs of earlier releases keep their supersteps.

A stop or a drain waits for a superstep. With a `cell_time` that is far too low, that may now take up to four times as long.

## In the model

[The model](stencil-census.md#two-rigs) has a restart of 2.2 s and a save about every 7 s. A crash's cost is the added time over the number of crashes. It depends on when they fall between saves, so single seeds differ much.

`quarter`, all wet, with groups of 16, seeds 1 to 3 and four crashes:

| | calm, s | s for a crash | grids moved |
|---|---|---|---|
| the tree | 283, 287, 282 | 6.9, 5.0, 7.3 | 5.6 |
| the census alone | 289, 293, 288 | 5.3, 5.8, 5.8 | 5.4 |
| and a creep of 1.5 legs' travel | 289, 292, 288 | 3.8, 6.1, 5.6 | 2.0 |
| and long supersteps, with the old creep | 286, 290, 285 | 4.3, 3.5, 4.6 | 5.4 |
| both, with a creep of 2.5 | 286, 290, 284 | 3.1, 3.2, 4.4 | 3.9 |
| both, with 1.5 | 285, 290, 284 | 4.3, 3.1, 4.3 | 2.0 |
| both, with 1.2 | 285, 290, 284 | 2.3, 3.1, 2.5 | 0.9 |
| 1.25, one planner for all 48, and supersteps of up to 6 s | 280, 284, 278 | 5.1, 4.2, 3.7 | 1.3 |
| **as landed: the same with 4 s** | 280, 284, 279 | 3.1, 4.2, 3.7 | 1.3 |

A short creep also moves a quarter as many cells, which we had not expected. **The aim of 1.5 s for a crash is missed at this size:** the outage is 7 to 8 s, and the whole bank about 4 s.

256 machines with boxes of 4,219, two seeds and three crashes:

| supersteps of at most | calm, s | s for a crash |
|---|---|---|
| as before | 267.5, 267.0 | 5.1, 2.3 |
| 4 s | 271.3, 272.0 | −0.2, 1.4 |
| 7 s | 267.3, 267.3 | 0.0, 0.5 |

On `coast` with 448 machines a crash costs 5.7 to 6.7 s, nearly all of its outage. At a reach of 9, a box of 1,600 can bank 30 steps, or under a second. Only a quicker restart, more saves or a shared replay can mend that.

## With real agents

`bench-uneven` on 36 machines with boxes of 2,450, and three silent crashes. Its state is tiny, so it saves as often as its supersteps allow. Calm runs of seed 1 took 68.5 s before and 68.4 s after. The host was heavily loaded, and the last three runs shared four cores.

| | s | outages, s |
|---|---|---|
| before, seed 1 | 70.0 | 2.6, 2.1, 2.4 |
| supersteps of up to 6 s, seed 1 | 78.7 | 12.0, 4.4, 5.9 |
| as landed, seed 1 | 75.4 | 6.7, 2.8, 1.7 |
| before, seed 2 | 80.0 | 3.1, 6.3, 3.8 |
| as landed, seed 2 | 72.5 | 2.1, 2.1, 1.9 |

**We first took 6 s, and that was a loss.** A save can only come at a superstep's end, so where saves are cheap, a longer superstep lengthens the replay as much as it deepens the bank. The first crash, at 14 s, had to replay 11.
Hence the 4 s, and the short first supersteps. With those, one seed is worse than before and one better. **So this rig shows no gain.** The model's gain assumes saves about 7 s apart, as a large state has them.
Running ahead past more than one superstep would end this trade-off, but needs a boundary copy for each.

## A reach for each box: designed, not built

It has since been [built in another way](stencil-reach-map.md). The model bounds its gain, with a reach of 1 everywhere. On `coast`, two seeds:

| | calm, s | with one crash |
|---|---|---|
| a reach of 9 | 56.2, 54.8 | 61.9, 61.5 |
| a reach of 1 | 52.4, 50.2 | 53.3, 58.4 |

That is 8%. Even cuts put the smallest boxes on deep water, so we guess that half of them would keep the long reach, and half of the gain. It also needs a change to the flood's scheme, so it came last, and time ran out.

1. The rules get `reads_far(slice)`: true wherever the kernel may read beyond the stencil's reach, at any step of this advance. It must be a promise, since bits may not depend on who believed it.
2. The flood can promise that only if short steps are confined by the ground, say to beds below a level that the clock fixes. Deep water elsewhere then counts in the survey, and causes a retake.
3. The opening's census carries one bit for each part, and every captain keeps that map for the advance.
4. A team has a slope of 1 in a leg if no marked part is within a leg's longest travel, and one more reach, of its two boxes. Both ends of an exchange can tell that from the itinerary.
5. `Zones` takes a slope for each box. A pyramid and its stairs have the sender's, and a cone and what it needs have the receiver's. Sweeps keep the team's own. `DelayLine::births_in` needs both.
6. The swing must shrink too, or it alone moves as many cells as before. So a planner needs a swing for each cut, by the slopes beside it, and the groups' cuts a rule that all planners share. This is the hard part.

The other way to a cheap crash is to share the replay among the lost machine's pod. An earlier model gave 0.7 s for a crash with 16 helpers, at any reach.
