# The full shallow-water equations, on a staggered grid

## The problem

The local inertial equations have no advection, so they cannot know a weir, a breach or a bend. In 0.3.0, rules that recognised shapes in the terrain stood in for it: crests, a search for gaps,
haste and Froude caps ([flood-scheme.md](flood-scheme.md)). Each mended one case and broke another. That release passed 35 of 75 seeded cases with known answers. At Malpasset its flood came after 800 s where
the real one took 1,240, at up to 427 m/s. The rules also made a step five times as dear as in 0.2.0.

## Two prototypes

| | 0.3.0 | **staggered** | Godunov, first order |
|---|---|---|---|
| seeded cases, of 75 | 34 to 36 | 74 or 75 | 74 |
| published cases, of 5 | 3 | 4; the fifth missed by 2% | not all run |
| Malpasset: arrival, s (1,240 and 1,420) | 800, 924 | 1,246, 1,366 | |
| greatest speed in rough basins, over a free fall's | 2 to 27 | up to 1.4 | up to 1.0 |
| ns a cell with AVX-512, at best (0.2.0: 0.62) | 3.4 to 3.9 | 1.7 to 2.0 | 2.5 |
| steps: Merewether; Test 4; Malpasset | 20,750; 20,640; 18,010 | 10,910; 18,515; 6,027 | 10,813; 24,922; not run |
| fields; reach | 3; 1 | 5; 1 | 3; 1 |
| oblique walled channel of 4 cells (2 m) | 2.30 | 2.53 | 2.98 |

We chose the staggered one, after Stelling and Duinmeijer (2003), for its oblique channels and its speed. The Godunov solvers remain as a [cross-check](flood-cross-check.md).
On Carlisle, with the same roughness, the prototype's peaks stood 0.26 m higher than 0.3.0's. A second-order solver gave 0.35 m, and SFINCS with advection 0.36 m.

These variants of the prototype failed:

| variant | result |
|---|---|
| a lead of only 1/32 in the pressure | chutes swing by up to 42% |
| held cells keep their speed | tenfold flow over weirs |
| all advection by the lesser flow | sevenfold flow through breaches |
| closed faces give a velocity of 0 | channels of 4 cells 52 to 71% too deep |
| momentum kept where water speeds up | drowned weirs' heads 5 to 10% low |
| all speed kept beside corners | creates 9 m of head |
| one Newton step of friction | drizzle flows 23-fold |
| a more central face depth everywhere | sheets 19% too deep |
| advection after pressure | 34 to 45% fewer steps, but a reach of 2, and peaks 3.7% off with the step |

## The port

- **One definition.** `scheme-inl.hpp` is written once over a type that is a float or a vector. The scalar check and all widths agreed at the first run.
- **A reach of 1.** A face needs both its cells after the forcing. So a box also moves and forces one more row and column, in memory of its thread's own. The forcing of a cell may thus read only to its west and north.
- **No pass at a period's end.** A step surveys the depths that it has just made, and sees its own overdraft.
- **Old states.** A velocity is the old flow over the depth that it filled. With an edited depth that gave 200 m/s, so it is capped at a Froude number of 12.

## Oblique channels against corners

The prototype had one constant, k, for how well water follows a corner. A grid cannot tell a bank's steps from a building, we thought, and so k = 0.5 got both wrong. But an eddy needs two cells.
Where the step is one cell, the face round the corner leads into a nook, or is fed from one, and water should keep its energy. The second case is beyond a face's reach, so a velocity's last bit says that it leaves a nook.

| | oblique, 4 cells, drift 0.3; 0.7; 1 (limit 2.34) | contraction (0.3 to 1.35) | building; reservoir, mm (25; 18) |
|---|---|---|---|
| k = 0.5 | 2.35; 2.53; 2.33 | 0.34 | 23; 18.4 |
| k = 1 | 2.15; 2.31; 2.31 | 0.07 | 24; 19.6 |
| k = 1 at one-cell steps, else 0.5 | 2.15; 2.31; 2.31 | 0.35 | 23; 18.4 |
| **k = 1 at one-cell steps, else 0** | 2.15; 2.31; 2.31 | 0.67 | 17; 16.4 |
| the same without the bit | 2.32; 2.68; 2.31 | 0.67 | 18; 16.4 |
| without the bit, but k = 1 where water speeds up | 2.32; 2.68; 2.31 | 0.40 | 24; 19.6 |
| k = 1 at steps, and the prototype's kept speed too | 2.03; 1.80; 1.48: it makes energy | 0.34 | 23; 18.4 |
| k = 0.25 elsewhere, and a quarter less friction beside closed faces | 2.14; 2.26; 2.22 | 0.52 | 21; 17.5 |

The last row has no physical reason, so we left it. What remains is geometry: at 45 degrees, 4 cells have 3 open faces. The rule needed three repairs:

- A nook as "either face in line is closed" made water among houses run at 2.2 times a free fall. Only the face ahead counts.
- The corner's impulse doubled where the next cell was dry. Capping it by the mean depth took that speed from 1.45 to 1.13, and cost the channel 0.016 m.
- On a beach it pumped water uphill until another face opened, and a town swung by 33 mm. Weighting by the lesser depth left 18 mm and failed the channel at 2.341. It now fades as one depth falls to a third of the other.

We also weighed a k that rises with the friction in a cell. It would have parted these tests, but would have taken the loss from every bridge on coarse cells.

## Swinging in pits

A film that fell into a pond at 4 to 11 m/s lent that speed to the pond's whole flow, which drove the wave that fed the film. The worst swing after 2,000 s, with n = 0.01:

| | one basin | worst of 16 |
|---|---|---|
| prototype | 0.17 m | |
| the new corners | 0.014 to 0.05 | |
| twice the least lead instead | 0.004, but all waves would lose twice as much | |
| a cell's momentum moves with at most 1.5 times the flow that brings it | 0.003 | 0.107 |
| at most 1 times | 0.004 | 0.054, and Thacker's bowl 1.3 points worse |
| and a film beside counts as a bank, by a switch | 0.003 | 0.023, but all 12 towns swing by 4 to 9 cm |
| **and a film beside lends less than its speed** | 0.004 | 0.015 |

It is not gone. One basin of another generator still swung by 0.06 to 0.16 m after 1,000 s, and one town of twelve by 0.04 m.

## Thacker's curved bowl

It was 28 to 32% off on twelve seeds, against a limit of 30. Halving the lead gained 0.6 points, and less diffusion of momentum lost 1.3. Taking a face's depth nearer the mean of both cells gained 5, but each simple form broke something:

| the mean depth is taken | bowl, % | what broke |
|---|---|---|
| wherever depths are alike | 23 to 26 | ten cases near critical flow |
| less as the face runs faster | 24 to 28 | a bore's peak, by 10% |
| less as either cell's water enters faster | 24 to 28 | a weak bore's peak, by 11% |
| less where a cell slows its water, by shrinking the room for it | 25 to 29 | a chequerboard of 10 mm round an inflow: the depth then hangs on the velocity too steeply |
| **the same as a weight** | 23 to 27 | nothing that we found |

That weight later made [a current into a hollow swing](flood-local-steps.md#what-the-trials-found).
Stoker's misfit fell from 4.0 to 2.8%, and Ritter's from 7.5 to 6.5%. One trial centred the depth before the onset of flow. A negative head then made a NaN, which lost 3e-5 of the water without a sign.

`normal-0.01-oblique` fails on 5 of 24 seeds, at Froude numbers from 0.79 on. Its inflows arrive at rest, and a second-order solver raises the water as much, so at first we left the scheme alone.

## Rivers that come over the edge

The fault lay in what an inflow means. On the grid's edge it stands for a river that is already moving. At rest, its water pays the velocity head, and also dilutes its cell's momentum. We tried to spare it both.
These are the failures of the oblique `normal` cases in 30 seeds, or in 40 for the last row:

| an inflow on the edge | slope 0.01 | 0.1 | 0.3 | |
|---|---|---|---|---|
| at rest | 7 | 0 | 0 | |
| pays the head, and does not dilute | 5 | fails seed 1 | fails seed 1 | tried on all inflows |
| pays the head, and dilutes by half | 0 | 3 | 8 | tried on all inflows |
| enters as fast as it goes on, up to the waves' speed | 0 | 13 | 10 | |
| the same with no limit | 0 | 3 | 0 | nothing would slow a jet on a smooth bed |
| the same, but at rest once it outruns its waves | 0 | 0 | 0 | its cell swings by up to 7 cm at each step |
| **brings three quarters of its momentum and energy** | 0 | 0 | 0 | steady at every slope that we tried |

Three quarters is a choice between the two ends, whose errors have opposite signs. It was the only share that we tried, and it was tried on these cases.

## Speed

The aim was half the time of 0.3.0, as a geometric mean of whole commands on four published cases with a chosen step. The repairs above add about half to the prototype's operations, so a wet cell costs about what it did in 0.3.0, and the gain is in the steps.
These are ratios to 0.3.0 on a busy Xeon with AVX-512, from single runs. Carlisle ran for 6,000 s.

| | Merewether | Test 8A | Malpasset | Carlisle |
|---|---|---|---|---|
| the port, with the first repairs | 0.95 | 0.55 | 0.66 | 1.59 |
| dry vectors are left out before their loads, both faces share a loop, and masks are searched by `memcmp` | 0.58 | 0.48 | 0.35 | 0.74 |
| all repairs | 0.63 | 0.52 | 0.36 | 0.74 |

Then periods that grow by 2 after a retake, and see a change of at most 5%, saved 6, 11, 4 and 2% of the steps, for twice the reviews. A limit of 2% saved 1% more. GCC's scheduling before register allocation saved 4 to 8%.

**On a quiet AMD EPYC with only AVX2, the aim was missed.** Seconds in three alternate runs:

| | Merewether | Test 8A | Malpasset | Carlisle | geometric mean |
|---|---|---|---|---|---|
| 0.3.0 | 11.3, 12.0, 12.2 | 29.6, 31.3, 30.5 | 14.8, 16.2, 16.1 | 55.0, 64.1, 56.5 | 22.8, 25.0, 24.1 |
| `def80b57` | 9.5, 9.1, 6.3 | 18.6, 20.7, 14.6 | 8.1, 7.4, 5.1 | 59.0, 61.8, 46.1 | 17.1, 17.2, 12.1 |

The ratio of the medians is 0.71. With 16 registers, a third of the instructions in the loop over faces touch the stack.

On the busy Xeon with AVX-512 it is 0.54, which also misses:

| | Merewether | Test 8A | Malpasset | Carlisle |
|---|---|---|---|---|
| 0.3.0 | 7.9, 8.1, 9.4 | 24.7, 26.6, 24.8 | 12.7, 13.7, 13.6 | 49.1, 49.8, 61.0 |
| the new scheme | 4.9, 5.3, 5.5 | 12.0, 11.6, 12.1 | 5.3, 5.4, 5.7 | 31.6, 34.6, 37.3 |

Two more trials stayed within the noise, and were dropped. Loading each vector only where it is used cut those stack accesses by 14% and the time by about 3%.
With that, entering the corners' branch only where water turns changed three cases by -6 to +1%. We did not try a sweep in several short passes, which would suit 16 registers.

## The end

At `def80b57`, Malpasset and Carlisle ran as `2x3` on six local machines and a spare. Each lost a machine, was stopped, and was resumed. Their digests were those of `polder-flood-serial`:
`cc61b44e67ac7a5a` after 5,768 steps, and `b04f013f807af93c` after 48,519. All five published cases pass. Of ten new seeds, nine pass all 75 cases, and one fails `normal-0.01-oblique`. Ten others had all passed a few commits before.

## Tests that changed

These expected what the old rules did, in `tests/flood_core`:

| test | now |
|---|---|
| breaches | 0.84 of critical flow, and 0.66 before a van, as a second-order solver has it. Two that were disabled run |
| a weir's head; a river of one cell; a fall behind a weir; `AWeirIsNone` | less friction, as the closed form has none; a held level is the whole head; 0.89; the pond's head in place of a capped Froude number |
| normal depth on slopes, and in a gentle river | from the end of the run-up on, since an inflow arrives at rest. Beyond a Froude number of 1.5 a sudden front may peak 20% higher |
| Hunter's wave | the held level includes the velocity head. The limit of 0.05 m holds on cells of 25 m, and 0.075 m on those of 50 m, where the old scheme met 0.05 |
| rain on a steep hill | 1.3% in place of 1% in the first 20 cells |
| the chequerboard | measures only what alternates |
| a valley at 45 degrees | may sway by 2% in place of 0.2%. The second-order solver sways by 3.6%, but the prototype met 0.2% |
| the shaft | 400 m deep, since 500 m no longer fills in the time |
| balances | 1e-8 or 6e-8, from 1e-4 and 1e-6 |

A new test that random pits come to rest was chaotic, and failed as the bits changed. One step of a film that falls into a pond replaced it.
