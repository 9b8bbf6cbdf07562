# Survivors under every launcher, and what a save really costs

## The problem

Under `storm` on 48 real machines a crash lost 4.7 s at the median and 10.6 s at worst, against targets of 3 and 6. [Survivors](survivors.md) kept their state only under `--local` and `--join`,
in jobs of several pods, and if the pod had not met since its save. A forecast from files meets at every review, and is launched over ssh or Slurm. So no real forecast gained anything.

## The pod's own rounds

A seat now keeps its pod's rounds back to the base, like those of any other level. It outlasts a rollback if it still has all of them (`Exchange::can_repeat_after`). That one rule covers collectives,
the boundaries of open fields, and jobs of one pod, whose halos are rounds of the pod.

| option | verdict |
|---|---|
| keep only rounds without parcels | It leaves out jobs of one pod, and needs a second rule. |
| keep them for all programs | Pod-mates of a program of arrays replay side by side in the same time, so nothing is gained, and its halos would no longer reuse memory that is in the cache. |
| count them as the log, and save when they press | A second kind of pressure in the protocol, for a gain in speed alone. |
| **keep them in programs with a stencil, and drop them at half the budget** | Chosen. Dropping costs only the pod's restart, as before. |

What is read within a pod is in no log, so a read marks its owner. It marks the reader too. Otherwise the owner would replay unread beside a surviving reader, and then wrongly outlast that reader's crash.
A survivor may hold counts and batches that the lost machine had sent for later rounds. It forgets those, so that it cannot pass, or free, a round that the replay has yet to reach.

Four in ten of the simulator's random programs now claim a stencil. In 1,000 schedules, 251 seats were kept.

## Files

We took the order of collected files for the only obstacle over ssh: a later view beat an earlier one, whatever the position. A place now names its seat, and a seat that may have started alone takes back only its own writes.
Naming every seat in the place of an unheard write would have made each such entry as long as the fleet.

**That guess was wrong.** The test of that order failed with status 0 and the earlier content. With no spare, the lost rank had replayed on a survivor's host, and had simply overwritten the survivor's later file.
No order of entries helps then. The same could already happen under `--local`, and it would now have hit a common program of one pod: rank 0 makes a file, and the others fill it after a boundary.

| option | verdict |
|---|---|
| a seat survives only if it has written nothing since the save | Not enough. A survivor can write later, in the superstep that it is in, and still before the replay does. |
| compare the names that the survivors and the replay write | It would spare a forecast's frames, but needs lists of names in reports and orders. Not built. |
| **a replay that writes a file, behind a boundary that a mate has passed, takes the whole pod back** | Chosen. Agents are asked before each write anyway, for the sake of inputs. If a survivor is known to have written, all start again at once, which saves the second restart. |

What a program writes before its first loop does not count, since any rollback repeats that. Writes of a static program are not heard. The later writes of *other pods* have [a rule of their own](replayed-changes.md).

Our first version stopped the replay's workers at once. The leader then took them to be at the start, behind the pod's floor, and halted the job: the simulator found that in 2 of 900 schedules. Now they are only no longer heard.

## Where a crash's time goes

The event `replayed` times each part. These are seconds, as the median and the range, from the crash until the lost seat has sent the last round that its pod had sent.

| | crashes | detection and seating | fetch | restart, loading and the first rim | replay | in all |
|---|---|---|---|---|---|---|
| `box`, `wet`, idle host, `45c6063f`, by run | 3, 3, 3 | 0.69, 0.66, 0.65 | under 0.05 | 0.22, 0.42, 0.29 | 1.8, 1.0, 1.0 | 2.7, 2.0, 2.0 (1.5 to 3.1) |
| `coast`, 2,400 cells, `2x12` on six machines and four busy cores | 2 | 0.76 | 0.06 | 2.01 | 0.55 | 3.4 (3.2 to 3.6) |
| the same, five times as long, once a forecast started more quickly | 5 | 0.68 | 0.00 | 0.30 | 0.21 | 1.2 (1.1 to 1.5) |

Both `coast` runs had the calm digest and the same files. In the first the whole pod started again both times, probably for a frame or result that it had just written. In the second all survivors went on.
Most of that gain is probably the quicker start's; we did not time the two apart.

At `box` with pauses and a crash in each 12 s, 5,000 steps took 43.2, 42.4 and 39.8 s, and MPICH took 66.0, 57.0 and 61.2 (seeds 9401 to 9403, one digest). That is a lead of 1.53, 1.34 and 1.54.
MPI exchanged every 32 steps, and its setting was not searched. Polder saved after every superstep, which then lasted 2.9 s.
With supersteps of four legs, `88e7848c` took 37.5, 37.0 and 36.8 s, and Open MPI with an exchange every 16 steps took 59.9, 60.8 and 54.8 (seeds 9411 to 9413, one digest): a lead of 1.60, 1.64 and 1.49.
Its seven lost seats had caught up after 1.3 to 2.1 s.

With 512 MiB of `noise` on each of three machines, on four busy cores, three crashes lost 3.6, 5.1 and 6.7 s, so that target is missed. A copy took 1.4 s, and a step 0.3 s, half of it for the undo copy of a range-for.

With `bench-uneven --cells 8500 --fastest 0.75 --slowest 1.3 --steps 5000` on 12 machines, one run each:

| wall time, s | pauses | and a crash in each 12 s | until the seat had caught up |
|---|---|---|---|
| defaults | 42.2 | 47.1 | 1.4 (1.0 to 1.5) |
| `--exchange-every 500` | 52.7 | 59.3 | 5.7 (2.1 to 7.1) |

With 500 steps in a leg, the other pods ended up to two supersteps during a recovery, and at least one during each of the two long ones. But the job is a quarter slower than the default, where a tenth is the target.

### A crash in all 64 pods, on 448 real machines

With eight spares, each seat had caught up after about 10 s, yet the job lost 55 s. The events showed why. Pods without a spare wanted to hand ranks back, and that move shared a drain's limit of 15 s.
No save came in that time, as two seats on one core take long over a superstep. So 56 pods rolled back to the save before the crash, in two waves. A hand-back now waits for the next save, unless the pod lacks a third domain.
In the next such run, of `ba91a6cb`, which also starts more quickly, pods lost 9.3 s at the median and 27.7 at worst, against 34 and 62.

## What a save costs

We had put it down to the bytes on the wire. A profile of a real machine had page faults at 3 to 4% of all time, and squeezing, copying and the tunnel each under 1%.
`wet` with 5.9 million cells on each of three one-core machines saves 52 MB of 118. Each change was timed against the state before it.

| change | before | after | runs |
|---|---|---|---|
| the packer keeps its memory: stall, ms | 140, 136, 138 | 113, 120, 116 | medians of 11 saves, in turn |
| a stencil's copy may queue for 40 ms in place of 4: its time with a round trip of 1.5 ms | 151, 118, 132 | 87, 97, 129 | the same runs. The ranges overlap |
| AVX2 for squeezing: ns a byte to pack; unpack | 0.45; 0.35 | 0.26; 0.24 | the best of 500 chunks. The bytes are the same |
| the same: stall of the last three saves, ms | 127, 108, 123 | 78, 66, 81 | one run each |
| no second line for a log that is yet to be trimmed: lines in 31 supersteps | 11 | 7 | one run each, `--log-budget 20M` |

The wall times of those runs showed no difference beyond their noise. Compiling the old 16-byte code for AVX2 gave only 0.38; 0.36. Unpacking first took 0.85, because a table of function pointers kept its loops out of the AVX2 copy.
The double lines came to light in a real forecast, which saved at 42, 43, 55, 56, 64 and 65: a pod still said that its log was pressed when the line that relieved it had just come to count.

## A storm on 48 real machines

At `quarter`, `f1ad5a0c` took 26.3 ms a step under `storm`, and 18.1 calm (one run each, the storm's digest unchecked). Ten crashes lost 6.1 s at the median and 10.0 at worst, which is no better than before.
Detection took 0.75 s, the fetch 0.37, the restart 0.8, and the replay 4.9 (1.5 to 8.3).

A save of 60 MB stalled for 0.06 s, and its copy took 1.0 s. It counted about 1.8 s after it was taken. The pods charged 60% of the copy's time, as we had measured for steps that wait for each halo.
So the dearest pod reckoned 0.85 s for a save, and saves were due every 6 s. But agents took only 4.3 ns of a core for each byte sent, and the tunnel about as much, which makes 0.26 s of both cores.

A stencil now charges a quarter. By Young's formula saves then come every 4 s, a crash costs a second less, and the run gains about 2%. Under `kestrel` it gains nothing. None of that has been run there.
Even a save at every superstep would leave over 4 s, so the target of 3 s needs a shared replay.

## A stop behind slow supersteps

A line is aimed by the present pace. If the supersteps then slow down a thousandfold, it lies minutes ahead, and so did the job save and any stop. A line that is more than two supersteps beyond the next after a second is now aimed again,
and the job save and the stop come with it. That wait doubles each time, since news that travels slowly needs a distant line.

## Still not built: a shared replay

Helpers could step overlapping strips of the lost box, with packets from the logs. At `quarter`, three strips are 2.6 times as fast, less moving 40 MB twice and loading the ground: about 1.5 s of 4, by estimate.
But what `watch` and `settle` count cannot be merged, the lost seat's own log would not be rebuilt, and a helper would have to run the program's way back in without its files.
Starting the replay on suspicion would gain at most the 0.3 s between suspicion and verdict, and the fetch is hidden there already.

So saves and replays still take √(2C / M) of a run. With C at about 0.32 s on real machines, that is 5.5% under `kestrel`. A goodput of 97% needs C under 0.06 s, or running ahead that hides most of a replay.
