# The seeded cases, and two Godunov solvers as a cross-check

## The problem

The flood model's tests had been written beside its rules, and about twenty of them expected what those rules did. They all passed while the model gave
427 m/s at Malpasset. A suite of 75 cases with closed forms, written apart from the model, showed it: 0.3.0 passes 34 to 36 of them.
That suite is now `tests/flood_physics`, with no limit changed. Its cases draw their angles, sizes, slopes and roughness from a seed, so a scheme cannot be fitted to them.

With a scalar solver it took 3 core-minutes. Through `polder-flood` and its vector kernel the 75 cases take 8 s on three cores, so all of them run in CI.
The scalar loop has the same bits, which other tests check.

Closed forms exist only for simple shapes. For a winding valley or a town, the only judge is another solver.

## The two solvers

Both were built as candidates for the model's scheme, and lost to the staggered one.

| | first order (`roe.hpp`) | second order | 0.3.0 |
|---|---|---|---|
| seeded cases, of 75 | 74 | 71 | 35 |
| Merewether: steps | 10,813 | 13,106 | 20,694 |
| its levels at p0, p1 and p4, m | 20.15, 18.41, 22.80 | 20.17, 18.41, 22.80 | |
| Test 4: steps | 24,922 | | 20,640 |
| Ritter, misfit in % | 5.3 | 1.9 | |
| breach, share of critical flow | 0.82 to 0.88 | 0.82 to 0.90 | up to 3 |
| oblique channel of 4 cells, for 2 m | 2.98 | 11.2 | 2.29 |
| the same of 16 cells | 2.16 | | 2.06 |
| ns a cell with AVX-512, at best | 2.5 | | 3.9 |

The first-order scheme uses Roe's flux, with a residual that vanishes in steady flow. It took 293 operations, with 8 divisions and 6 roots. It also failed Hunter's wave by 6.5%,
overshot in hollows by up to 47%, and still swung in 5 of 96 rough basins. These variants of it failed:

| variant | result |
|---|---|
| momentum damped by waves | a thin weir passes 0.65, and waves lose 34% |
| no entropy limit | a thin weir passes 0.82 |
| no Bernoulli carrier | weirs pass 1.3 to 1.5 |
| no limit on speed or collisions | films exceed 100 m/s |
| full transverse upwinding | the oblique channel stands at 3.26 |
| no damping of momentum | it still stands at 2.74 |
| a held level as the surface, not the total head | Hunter's wave is within 1.5%, but breaches pass 1.47 |
| forward-backward, with a reach of 2 | still water's step doubles and Test 4 gains 7%, but waves lose 17% |

## How they are kept

| option | for | against |
|---|---|---|
| as stand-ins for the model's serial loop, as they were built | they read any scenario | they share its reading, forcing and ledger, so a fault there is in both. Each change of those breaks them |
| **a program of their own, which takes arrays** | no shared code | only walls, steady inflows and held levels |

We took the second. The first-order scheme's AVX-512 loop, the second-order solver's dry blocks and threads, and the outflows of both were left out: no test needs them.

## What the cross-check finds

The misfit is the summed difference in final depth over the summed depth, on ground that was dry at the start. Ten seeds for today's model, and three for 0.3.0:

| case | against the first order | against the second | the second, on halved cells | 0.3.0 against the second | limit |
|---|---|---|---|---|---|
| a dam break in a winding valley | 4.2 to 8.1% | 7.7 to 13.0% | 7.4% for 10.4% | 40 to 55% | 15% |
| a river over hummocks | 1.2 to 3.3% | 1.7 to 4.9% | 1.2% for 1.7% | 7.9 to 11.2% | 6% |
| the sea through a breach into a town | 9.0 to 11.3% | 10.2 to 12.5% | 8.3% for 11.3% | 23 to 25% | 15% |

Our guess, before any run, was 10% for all three. The limits were set afterwards, so they guard against a change for the worse, and prove no accuracy.
The breach's 11% fits the seeded cases, in which the model passes 0.88 to 0.95 of critical flow for the solvers' 0.84.

The solvers also settled a doubt. A steady, fast flow among buildings swung by 21 mm in the staggered scheme, and by 18 mm with a far shorter step, which looked like real
unsteadiness. Both solvers come to rest there, within 0.5 mm. So it is the scheme's, and that test keeps its limit.

## One seeded case fails on some seeds

`normal-0.01-oblique` failed on 4 of 16 seeds, with 0.516 to 0.521 m for 0.5 m and a limit of 3%. We first blamed the outflows, but the depths midway were the same to five digits
with two quite different ones. The case feeds a plane from two edges, at a Froude number of 0.8. That water arrives at rest, slows the current along those edges, and pushes some of it aside.

| seed | 7 | 9 | 13 | 16 |
|---|---|---|---|---|
| the second-order solver, m | 0.514 | 0.515 | 0.517 | 0.519 |
| on halved cells | 0.518 | 0.520 | 0.522 | 0.524 |

So the model was right, and the normal depth was not the truth. We also tried inflows that take on all or half of their cell's velocity. On three seeds, each passes this case, and
fails `normal-0.3-oblique` on two. Inflows stay at rest.

We then moved the case to cells of 30 m, where it passed 40 seeds, and moved it back: that loosened it, and the suite's rule is that no case is loosened.
Of seeds 1 to 24 it fails 7, 9, 13, 16 and 19, which are all those with a Froude number of 0.79 or more. The worst is 0.526 m. The staggered prototype fails the same five,
and agrees with the model to 0.4 mm on all 24. Release 0.3.0 has no advection and so no run-up, and passes them all. The default seed gives 0.508 m.
