# More slack for a stencil: the deferred heart

[Running ahead](stencil-running-ahead.md) has since replaced this design.

Sizes and machines are as in [stencil-tiling.md](stencil-tiling.md). **It was built, measured and removed.** It is in `b43f94c` to `a637c34`, and `4a0860d` took it out.

## The problem

At `quarter` under `pauses`, the median machine waits for 13 to 17% of a run. A leg's core lets it sit out 0.7 of a leg. But a machine that slows down is relieved
only about four legs later, when the census has moved the cuts, and by then it can be two legs late. Waiting was the largest loss after the kernel itself.

## What a model promised

We replayed traces of 48 machines' speeds through a model of the legs, their dependencies and the controller. Figures are the time over that with perfect pooling.

| | |
|---|---|
| as it was | 1.20 |
| a second leg of slack, used up at every 4th leg; 8th; 16th; never | 1.17; 1.16; 1.15; 1.13 |
| the last, with 5% less work for a machine that is behind | 1.12 |
| used up by a save in every 15th leg, with that relief | 1.137 |
| and with feedback on true lateness, which needs the clocks' offsets | 1.125 |
| and a census of three stages; of four | 1.14; 1.16 |
| and a census from all to all that is awaited one leg later | 1.09 |

The last row needs two rounds of the job in flight, and a message to every machine. A census in one stage, as the runtime can send it, took 6.14 ms a step on real machines where two stages took 5.74.

## The design

Three ways to a second leg of slack were weighed:

- **Banking:** step the next leg's middle while waiting. The state at a boundary then depends on timing, so a save needs a copy to go back to.
- **Cuts that always move the same way.** A machine then depends on its eastern neighbour alone, and can lag by many legs. But boxes drift across the whole
  grid, so terrain is read again without end, and a box must wrap from one edge to the other.
- **Debt (built):** leave the heart of the core, which is half of a leg, until the next rim has left. Threads step it whenever the captain is in the runtime, so no
  completion test is needed. A save first pays the debt, so its cells are those of any other run.

Its price was 500 lines and two sharp edges in the API. A kernel could be called for the steps of the `prepare` before. And `settle` came once more before each save, so a list that
it appended to depended on where saves fell. Four of the flood's replay tests found that at once.

## What it did

Runs in turn on the same machines, in ms a step under `pauses`. All digests agreed.

| | with the heart | without | waiting, %: with; without |
|---|---|---|---|
| `trial`, `wet`, 9,000 steps | 5.33, 5.66 | 5.51, 5.46 | 11.9; 14.3 |
| `quarter`, `wet`, 10,000 steps | 5.74; 5.73 with legs of 210 | 5.68 | 15.9; 17.3 |
| `quarter`, `wet`, 14,000 steps, other machines | 5.64, 5.56; 5.56 with legs of 96; 5.58 with a calmer controller | 5.31, 5.61 | 14.6; 14.2 in the first pair |
| `quarter`, `basin` | 2.34, 2.29 | 2.32, 2.34 | 23.9; 26.5 in the first pair |
| `district`, `wet` | 1.86 | 1.82 | 19.0; 20.8 |
| `quarter`, `--exchange-every 500` | 6.58 | 6.12 | 23.2; 19.1 |

Waiting fell by about 2 points where the model said 6, and the step did not fall at all.

## Why, as far as we know

Traces of each leg showed these:

- **Relief hurts first.** The cells that a slow machine gives away are in its rim, so it must step them, and the heart above them, before it sends. That added 0.3 to 0.5 s to the latest machine.
- **A save takes the slack away** from all at once. The worst stall, of 2.7 s, was a save that met a machine at a third of its speed.
- **Speeds were measured worse,** since a superstep's work was now any mix of wedges and heart. Boxes changed by 7.8% in two legs, against 6.0%, and machines sent a tenth more bytes.
- **A cell took 1 to 4% longer** in five pairs of six. There is one more zone to cut out.

We did not prove the last cause that we suspect. These cores are hardware threads, and a cell takes 0.6 ns on one whose sibling idles, against 1.0. If siblings belong to the same
job, a machine that waits is already lending its time to another. The model took speeds as given, and so counted that time twice.

## What was kept

- **Short legs at the start** (`Rhythm::Course`). With equal boxes, one machine at 0.4 of the others' speed cost 3.3 s before the cuts first moved. Six legs of 60 ms now come first, and the start's waits were 1 to 2 s in the next runs.
- **No swap of a slow machine that holds cells** (`e8110a0`). One such swap stalled all 12 machines for 1.3 s, to mend what the cuts had mended already.
- **A block that moved is looked at in every eighth leg.** Planning before the rim fell from 9 ms a leg to 3.
- **Speed in the units of the work** (`e1c45b5`). A cell at rest weighs 1/32 in the cuts and costs next to nothing, so on `basin` machines with wide dry boxes were left idle. The least useful machine went from 16% to 28%,
  and a step from 2.30 ms over 16,000 steps to 2.18 over 24,000, of which the longer run may explain most.
