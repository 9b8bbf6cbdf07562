# Strides: slow water is stepped less often

## The problem

Four published cases took half the time of 0.3.0, and the aim was a quarter. [Rearranging the loops](flood-kernel.md) had gained nothing. But one cell sets the step, and most need far less.
These are the signals in the final states, in m/s. Carlisle's is half way through its run.

| | fastest cell | 99th percentile of wet cells | median |
|---|---|---|---|
| Merewether | 10.0 | 7.4 | 4.1 |
| Test 8A | 4.4 | 4.0 | 0.7 |
| Carlisle | 16.0 | 14.9 | 6.9 |

## Options

Only the last was built.

| option | verdict |
|---|---|
| Find advection, drag and centring once for two steps of gravity | At most 1.5 times as fast. It needs six more fields or a reach of 2, and lagged advection lets waves grow |
| Give the few fastest cells more inertia | It solves other equations at a front, and by the table it would help only Merewether |
| Keep the time of a face's last step in its velocity's low bits | A bore would wake a face with the force of seven steps. The cap that prevents this makes the bits needless |
| **Choose each face's stride anew at every step** | No field, a reach of 1, and water is conserved by construction |

## The method

A cell's *urgency* is the share of its own longest step that the common step is. Its stride is the greatest of 1, 2, 4 and 8 that fits, and a face has the lesser of its two cells'.
A face is stepped, by its whole stride, when that divides the step's number. Otherwise it is copied. Water moves by the held flows at every step, so the forcing and the balance know nothing of strides.

Nothing is remembered. A face whose stride changes may gain or lose a few steps of its net force, which is zero in a steady flow. The rule is for single faces, and a vector is skipped only if none of its lanes is due. So all widths and cuts give the same bits.
Leapfrogs of two lengths can pump each other. A test mixes all four strides with no friction, and its ripples die.

A given `time_step` has no strides, since its user has asked for that step. So `wet` and `basin` gain nothing from them.

## What the trials found

| urgency | Malpasset's greatest speed (29.3 m/s without strides) | Test 8A |
|---|---|---|
| the signal, aiming at 0.8 of the limit; 1 if the flows could empty the cell | 30.6 | 0.64 of the time before |
| aiming at 0.95 | 35.9 | about 4% less |
| 0.97 for waves and 0.75 for currents | 37.7 | |
| **the same, and at least 3.6 times the share of a cell's water that a face moves** | 29.5 | 15% less than the row above |

We had blamed the aim for those speeds. The likelier cause was a front that poured into a film for a whole stride, and lent it more speed than it had. The last rule ends that, and also keeps depths from going below zero.
It replaced a rule that woke every drying cell, which had cost films about a tenth. Strides of 16 saved 2% on Test 8A and nothing on Merewether.

All 75 seeded cases pass on twenty new seeds, and so do the five published ones. Dam breaks lose a little: Ritter's misfit went from 6.5 to 6.8%, and that of the oblique slope from 1.8 to 2.4%.

Two mistakes cost time. A vector beyond the box was prepared, and its rubbish became the fastest signal, so the step shrank for ever. And reading a mask of two bytes as eight stalled the scan of every vector.

## What each change gained

Variants ran at once on one core of a busy Xeon, so that they met the same neighbours. The same program twice agreed within 2%. Seconds of CPU, once each, before and after:

| | Merewether | Test 8A | Malpasset | `wet` |
|---|---|---|---|---|
| strides, with sets of vectors as bits | 5.18, 5.04 | 13.25, 8.53 | 4.59, 3.99 | 4.09, 3.90 |
| dry columns at a panel's ends are only compared | 4.87, 4.67 | 7.89, 7.92 | 3.13, 2.88 | 3.71, 3.75 |

On `coast`, fetching the next row of new cells took 12.97 s to 12.40. Whole commands in turn, three times:

| seconds of CPU | Merewether | Test 8A | Malpasset | Carlisle |
|---|---|---|---|---|
| 0.3.0 | 8.95, 8.91, 8.71 | 25.8, 26.3, 26.3 | 10.7, 11.2, 11.0 | 48.3, 49.0, 47.9 |
| now | 4.82, 4.89, 4.89 | 7.87, 7.81, 8.06 | 2.54, 2.72, 2.72 | 37.2, 37.5, 37.4 |

That is 2.4 times as fast, as a geometric mean. **The aim of 4 is still missed.** We had hoped for 1.6 from strides alone, and two things took that away:

- A vector is stepped if any of its 16 lanes is due. Merewether still stepped 77% of its wet vectors, Malpasset 53% and Test 8A 44%, with the first rule. Carlisle gained only 3% in all.
- A held vector is still moved, judged, copied and recorded, which costs about a sixth of a stepped one.

On a quiet AMD EPYC with only AVX2 it is 2.1, where it had been 1.6. The digests are the Xeon's. Each case had one core:

| seconds | Merewether | Test 8A | Malpasset | Carlisle |
|---|---|---|---|---|
| 0.3.0 | 9.2, 9.2, 9.2 | 25.2, 25.4, 26.2 | 11.6, 11.6, 12.3 | 46.9, 46.9, 47.5 |
| now | 5.6, 5.5, 5.2 | 9.2, 9.1, 8.8 | 3.4, 3.1, 3.2 | 40.2, 40.6, 37.5 |
| with limits taken on whole numbers | 5.6, 5.4, 5.4 | 9.6, 8.8, 8.8 | 3.4, 3.3, 2.9 | 39.1, 41.9, 39.3 |

We had guessed that it lacks units for the minima and maxima of floats. The last row says no. `wet` still takes 9 to 10 ns a cell there.

## What else was tried on the loops

| change | result |
|---|---|
| denormals flushed to zero | no change, so there are none |
| friction in a loop of its own, so that no branch waits for its root | no change. Kept, as it needs fewer registers |
| friction in the push's loop | 2 to 5% slower |
| critical flow in a later loop, over the fast vectors only | within 2% |
| the cells in two loops | no change |
| two vectors in lockstep | 8% slower |
| panels of 176 columns | 8 to 12% slower: a row costs about 200 ns to begin |
| rough quotients for the film's limit and the centring | no change. Kept |
| no early scheduling by GCC | no change, so its pragma went |
| Clang 16 | 9% faster on `wet`, and the same on real cases |
| no fetches around a skewed tile | within 2% |

Nor is any one term dear. Leaving it out saves this much:

| term | `wet` | Merewether | Malpasset | seeded cases that then fail |
|---|---|---|---|---|
| centring, but for its cells' part | 4% | 3% | 2% | none on seed 1. Thacker's bowl once needed it on others |
| corners | 4% | 3% | 3% | both channels of 4 cells |
| critical flow | 2% | 8% | 5% | six bumps |
| the film's limit | 5% | 11% | 3% | not run; pits swing without it |
