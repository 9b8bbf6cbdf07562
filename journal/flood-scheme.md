# The flood scheme, and its time step

This is the local inertial scheme of the releases up to 0.3.0. [The full equations](flood-staggered.md) have replaced it.

## The problem

The first scheme blended each face's flow with its neighbours' once a step (theta = 0.8). Beside the stair-step bank of
an oblique channel a neighbour is a closed face, so the blend was a friction, and one that grew as the step shrank. A
channel 4 cells wide whose normal depth is 2 m stood at 6.57 m, and at 8.83 m with steps of 0.25 s. Every analytic test
ran along the grid, so none saw it. We had seen the symptom, and had blamed the step ([time-step-margin.md](time-step-margin.md)).

`cca1aed` is the commit that mended it. Merewether without `time_step` had the digest `a2d8e440b25efe59` there, from the scalar
loop and from a local cluster that loses a machine. The bits were meant to change once, but changed again at `ff8c00e`.
**`6da13b4` ended the work on wrong answers,** and later speed work is measured from there.

The scheme's figures below are from the scalar loop, with a chosen step unless one is named.

## No blend, and what that uncovers

| drift, in cells a row | 0 | 0.1 | 0.3 | 0.5 | 0.7 | 1 |
|---|---|---|---|---|---|---|
| depth in m, 4 cells wide | 2.000 | 2.070 | 2.160 | 2.218 | 2.289 | 2.314 |
| 16 cells wide | 2.000 | 2.017 | 2.036 | 2.049 | 2.062 | 2.067 |

A quarter of the step moves none of these by more than 0.1 mm. Merewether's worst gauge goes from 0.027 m to 0.126 m
off TUFLOW: the false friction had stood in for losses that the equations lack. Two other things now need an answer.

**Thin, fast flow swings.** The usual friction divides by 1 + K, with K from the old flow. Where K is large the new flow is
then a constant over the old one, and alternates for ever. One step of Newton's method on the implicit equation divides
by 1 + 2K, costs the same, and has the same steady state. Rain of 50 mm/h on an even slope, worst error in depth:

| slope | 0.01 | 0.1 | 0.3 |
|---|---|---|---|
| lagged friction | 0.2% | 44% | 45% |
| Newton's step | 0.2% | 0.1% | 0.1% |

On Test 4 and Hunter's wave the two hardly differ, so we nearly kept the usual one.

**Ripples never die** at n = 0.01. The cure must vanish in a steady flow, and must read no further than one cell. So the
water is moved by the new flow plus a share of its change in the step, the lead. That acts as a diffusion of the level
in waves only. It costs two operations a face, and lowers the stable Courant number to (2 + 4 lead)^(-1/2).

| lead | 0 | 1/32 | 1/16 | 1/8 |
|---|---|---|---|---|
| ripples in a pond with a steady inflow, mm | 11.8 | 0.1 | 0.1 | 0.1 |
| ripples 2,000 s after a dam break in it, mm | 60 | 6 | 2.4 | 0.4 |
| height left to a wave of 40 cells after three lengths | 1.005 | 0.973 | 0.946 | 0.904 |
| the same for a wave of 100 cells | 1.006 | 0.987 | 0.976 | 0.957 |
| Test 4's steps | 13,652 | 13,861 | 14,072 | 14,594 |

We took 1/32. A ripple here is the greatest fourth difference along a row, over 16. No lead cures the wiggles of 1 to 2 cm
just behind the front of Hunter's wave at n = 0.01 and 1 m/s, nor the surges of supercritical flow down a long, even slope. At
Froude numbers of 1.2 to 2.4, depths there were off by up to 7 times, and by up to 5 times with the blend. Those are roll waves
of the equations themselves.

## The arithmetic

The bits could change once, so the kernel's operations were settled too. A face now takes about 35 vector operations
where it took 54: the blend is gone, multiply-adds are fused, and h^(7/3) takes 6 operations instead of 19. It is good to
0.22%, or 0.07% of a depth, and its guess is scaled so that Newton's step needs no constant.

Each variant of a fused loop was a shared library, and one thread took turns with all of them on a box of 46 by 384 wet cells.
The host was a Zen 5 whose other hardware threads were busy. Times are medians of 200 turns.

| ns a cell | AVX-512 | AVX2 |
|---|---|---|
| a square root from an integer guess (5 operations, 0.07%) | 1.09 | 2.17 |
| that, with no fused multiply-add | 1.18 | 2.39 |
| that, with no lead | 1.06 | |
| that, with unaligned vectors | 1.18 | |
| that, two rows at once | 1.13 | 2.20 |
| **the processor's square root** | **1.05** | **2.04** |
| that, two rows at once | 1.06 | 2.08 |

We had expected the integer guess to win, since the published timings of Intel's AVX-512 divider give 60 cycles to a
vector's two roots and two quotients, against about 48 for all the other work. We had no such machine, and on ours the
instruction is faster, exact and simpler. Interleaving more chains gained nothing: with a busy sibling the loop is bound by
its count of instructions. Processors without fused multiply-add take one cell at a time through `std::fma`.

## Rounding the flows

This came later, and changed the bits once more: Merewether's digest is now `cfe57ca418c07130`. On real machines a third of the
bytes in halos were noise in the flows' low bits. The kernel already rounded each flow, to 2^-40 m²/s, so a coarser grain is free.
But a slope that adds less than half a grain in a step moves nothing. A pond 2 cm deep and 200 m long starts with a tilt of 8 mm,
and this is what is left after 20,000 s:

| grain | mm at a step of 0.02 s | 0.05 s | 0.25 s |
|---|---|---|---|
| 2^-40 | 0.04 | 0.01 | 0.01 |
| 2^-20 | 8.00 | | |
| 2^-21 | 8.00 | 0.18 | 0.13 |
| **2^-20, and finer in proportion under 0.25 s** | 0.07 | 0.20 | 0.24 |

With a fixed 2^-20, sheets of rain about 1 cm deep were also up to 2.3 mm further off at short steps. With the last choice, eight such
cases moved by at most 0.12 mm, and no gauge of the two benchmarks moved its error by 0.1 mm. Short steps squeeze less well for it.

## The time step

The old choice allowed for all that the forcing could do in 1,000 steps, since a wrong guess ended the run. Now a wrong
guess costs one period. Test 4 went from 80,964 steps to 13,861, and 256 more that were taken back.

- **Waves are not the only limit.** A face may take a quarter of a cell's water, which at the waves' limit caps currents
  at a Froude number of 0.37. The old, short steps hid that. So the survey also finds the fastest current.
- **Which current.** Flow over depth is greatest in the film on the brink of a wall, which no step could follow. The survey
  takes the lesser of a cell's two flows over the greatest of three depths, which sees rivers and slopes only.
- We looked for a cap of a half that needs no second ring of cells. Those that we found either favour east over west or
  need ten more operations a face. None was built.
- **After a failure no step lengthens until the failed period's end.** Without that rule, Test 4's dry first 300 s made the
  guess long again four times, and 640 steps were taken back.
- **Frames** of a period wait on disk as drafts. Writing them in place and again after a failure seemed enough, until a
  test of crashes showed a replay putting the discarded frame over the published one.

## What its accuracy follows from

A channel at an angle to the grid has stair-step banks, so it stands deeper than it should: by up to 16% if it is 4 cells
wide, and 3.4% if it is 16 (`tests/flood/test_oblique_channel.py`). A steady flow does not depend on the time step.

With the chosen step, peak depths and discharges on 60 random slopes are within 3% of those with a step ten times shorter, and a front's
timing within a step (`tests/flood_core/step_test.cpp`).

The equations leave out advection, and so suit slow, subcritical floods better than dam breaks. Fast water is given less inertia, which keeps
a steady flow from breaking into false surges. Down an even slope of up to 1 in 2 it stands at its normal depth at any Froude number, also behind a front. It takes
that speed within a cell, where real water needs a run-up, so a dam break's front on a slope can arrive in under half the true time. Over a crest, or into water twice as deep,
no current passes a Froude number of 1.5. A weir or a levee passes what the broad-crested weir formula gives, within 4% along the grid and about 10% at an angle to it (20% if it is 3 cells long), if it
is at least a fifth of its head high. So does a breach of up to 32 cells, with banks of 0.5 m and level ground three times as wide before it: within about 20%, or 40% if it is 3 cells wide. Other gaps with no sill pass up to 2.6 times too much. Water behind a crest holds that flow back only once it stands nearly as high as that before it, which can then be 11% too low.
