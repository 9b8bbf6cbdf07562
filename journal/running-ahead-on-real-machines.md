# Running ahead, on real machines

## The question

Running ahead and the planners' tree raised the share of the cores from 63% to 88% on machines whose speeds one host only played. Real machines also have a network that takes their cores,
and speeds that change in ways that we have not recorded. Does the gain hold there, and what is the largest loss now? Twelve machines and two spares answer that, as `trial` gives each the load of the whole fleet.

## The first answer: no gain

`trial`, `wet`, `pauses`, 2,400 steps, seeds 8101 and 8102, on two-core machines with AVX-512 whose network runs through tunnels on those cores. All six runs gave one digest. The roofline was 13.3 ms a step, or 4.4 ns a cell and core.
MPI's setting was not searched.

| | ms a step, by round | useful | idle or taken | waiting | MB sent by a machine | ns a cell in place |
|---|---|---|---|---|---|---|
| one leg a superstep, `de916ea8` | 17.7, 19.5 | 68% | 12% | 9% | 348 | 4.55 |
| running ahead, `a3181965` | 20.6, 19.1 | 67% | 22% | 2% | 556 | 5.06 |
| MPICH, an exchange every 32 steps | 17.6, 20.5 | | | | | |

The waiting for neighbours is gone, and has come back as idle cores within a machine. A profile of one machine showed 12 to 16% of its cores halted, and 3% clearing fresh pages for saves.

With a kernel this slow, MPI reaches 64 to 76% of the roofline. No runtime could then lead it by more than 1.3 to 1.6 while nothing crashes. A lead of 2 needs a faster kernel first.

One run under `storm` (seed 8111, 4,800 steps, digest unchecked) took 35.7 ms a step. Its eight crashes lost 8.4 s at the median, from 1.9 to 10.4. The flood still declared 1 ns a cell, so its supersteps were
several times as long as planned. MPI's run under `storm` had not ended when the machines were given back.

## The second question

Twelve machines waited for only 9% of their time, so they cannot show a gain. At `quarter`, 48 machines waited for a fifth. What is the lead there, now that the threads share short legs better?
And what does a crash cost, now that survivors go on and machines reach the store through envoys?

## The second answer: a loss

`quarter`, `wet`, `pauses`, 1,600 steps, seeds 8201 to 8203. All nine runs gave one digest. The roofline of the newer kernel, which MPI had too, was 15.2 ms a step, or 5.05 ns a cell and core.
The older kernel's was not measured on these machines, and MPI's setting was not searched.

| | ms a step, by round | useful | idle or taken | waiting | planning | MB sent | ns a cell in place |
|---|---|---|---|---|---|---|---|
| one leg a superstep, `de916ea8` | 21.0, 23.7, 20.6 | 61% | 11% | 13% | 0.9% | 275 | 4.76 |
| running ahead, `3956bcae` | 25.1, 26.1, 26.1 | 67% | 17% | 5% | 2.6% | 407 | 5.93 |
| MPICH, an exchange every 32 steps | 26.3, 29.3, 27.8 | | | | | | |

A greater share of the time is useful, but a cell takes a quarter longer, so the step is a fifth slower. The scheme had changed between the two commits as well, so these runs cannot tell how much of that is the stencil's.

Under `storm` (seed 8211, 4,800 steps, one run each) Polder took 34.1 ms a step and MPICH 56.5. MPICH did not finish within its 240 s, so the digest is unchecked.
Polder's eight crashes lost 4.7 s at the median, from 1.9 to 10.6. MPICH's lost 12.6, from 9.0 to 22.5.

## The third question

Legs at `quarter` now have about 40 steps for 16. Does that end the loss? And is the newer kernel slower on these machines?

On another 48 machines, with seeds 8301 to 8303, `1d766545` took 27.2, 25.2 and 25.2 ms a step, and `de916ea8` took 22.6, 22.7 and 25.3. All gave the digest of the runs above. So a loss of about a tenth remains.
The useful share was 68% against 57%, and the bytes 333 MB against 300. But a cell in place still took 6.15 ns against 4.81, although the legs were now long. That points to the kernel, whose loops
`b32ec733` rearranged with no loss on a Xeon or on an EPYC with AVX2. These machines are EPYCs of family 26, with AVX-512.

The second question is still open. We ran `bench-roofline` there with its arguments missing, and had given the machines back before we read the output.

## With the task graph and strides

Questions for 52 machines with two cores: which setting of MPI is fastest with the new kernel, and what is our lead over it? What does a crash cost now? And does `coast` start and step as it does on one host?

Sixteen machines had first answered the old question. In cache the newer kernel took 4.4 ns a cell for 4.0, and in place 5.4 for 4.3. So about half of the loss was the kernel's, and half the thin zones'.

These runs are of `f1ad5a0c`, one each. The roofline was 13.3 ms a step, or 4.4 ns a cell. On `wet` under `pauses`, with seed 331, Polder took 19.4 ms over 3,000 steps, and 26.6 with an exchange every 500.
MPI took these over 1,024 steps, with two ranks on each machine:

| an exchange every | 16 | 32 | 64 | 128 |
|---|---|---|---|---|
| MPICH | 22.9 | 24.3 | 22.5 | 25.4 |
| Open MPI | 21.8 | **21.4** | 26.6 | 24.9 |

**So the lead is 1.10, and a lead of 2 cannot be had here under pauses:** MPI already gets 62% of the roofline, which leaves 1.6 to a runtime that costs nothing. We get 68%.
Of our median machine's time, 76% is the kernel, whose cell takes 1.13 times its time in cache. Cores that are idle or taken make 13%, waiting 3%, and the start and the end 5%.

Under `storm`, with seed 332, ten crashes lost 6.1 s at the median and 10.0 at worst, which is **worse than the 4.7 s before.** Detection took 0.75 s, the fetch 0.37, the restart 0.8 and the replay 4.9. No other run checked that digest.

With six of 48 machines lost for good after 5 s, and no spare, 4,000 steps took 23.2 ms each against 18.1, with the calm digest. That is 78% of the pace, and 83% without the 5.1 s that the crash cost.

Under `kestrel`, one round of `f3d51cc9` (seed 341, 10,500 steps, equal digests) took 20.7 ms a step against Open MPI's 23.8: a lead of 1.15, and 66% of the roofline. Our crash lost 14.0 s, of which 13.3 were the replay. MPI's lost 18.7.

## Uneven work

`basin` has not run on real machines with this stencil. What is MPI's best setting there, how slow is flat MPI, and where does our time go? The target is for `quarter`, so this takes 52 machines.

This time the machines were older EPYCs with AVX2 only, on which the kernel took 11.7 ns a cell. These are single runs of `f3d51cc9` under `pauses`, in ms a step. `basin` had seed 401 and 2,048 steps, and all its digests were equal.
`wet` had seed 402, with 2,048 steps for Polder and 768 for MPI, so no run checked ours.

| | Polder | Open MPI, an exchange every 16; 32; 64 | MPICH | lead |
|---|---|---|---|---|
| `basin` | 20.2 | 18.5; **15.4**; 17.0 | 16.6; 16.1; 17.5 | **0.76** |
| `wet` | 43.9 | 48.7; **45.8**; 48.3 | 46.7; 46.6; 55.1 | 1.04 |

**We had expected `basin` to be our best case, and it is our worst.** The median machine was useful for 51% of the time (29 to 69) and waited for 34%. MPI cuts by expected work before its first step.
Our guess, not tested, is that our cuts need much of a 40 s run to find the water. The lead of 1.77 at `b1c2929` was over 16,000 steps. A longer run failed to launch, since the last command still held the harness's port, and flat MPI's run had not ended.

On `wet` the roofline was 35.3 ms. We got 81% of it and MPI 77%, so no runtime could have led by more than 1.3.
