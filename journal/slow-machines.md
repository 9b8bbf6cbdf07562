# Slow machines give way to spares

The probe no longer decides: see [who is waited for](who-is-waited-for.md).

## The problem

Twelve real machines with two cores each ran `wet` at 4x12, with `--protect off`. A step took 2.26 ms. A minute later
the same run took 4.1 ms, and stayed there.

Our first guess was the network, since whole pods stood idle while one machine sent a steady 9 MB/s. But every link
carried 54 MB/s or more, and the 9 MB/s were the halos of the one pod that never waited. One of its machines needed
2.7 times the CPU time of the others for the same cells, with hardly any steal time. Presumably other guests had come to
share its cores and memory. Two spares stood idle meanwhile.

Earlier, on a busier day at `district`, all machines had been slow: 1.8 to 3.15 ns a cell, with a median of 2.3. A trace
of every superstep then showed that swapping the slowest would gain under 10%, as would deeper slack within a pod, and we
built neither. The gain depends on the spread, and a fleet of thousands always has a tail.

## Options

| option | verdict |
|---|---|
| Move rows between strips as the job runs | Not built. At most 11 to 15% by that trace. It is the flood model's alone, and a replay must repeat each move |
| Judge by the workers' own time | Not built. A machine with more water looks just like a slow one, so only a trial move would tell them apart |
| **Time a fixed loop on every machine, spares too** | Chosen. It knows nothing of the program, and shows whether a spare is better before anything moves |

Three loops ran beside the job above, ten times a second. These are µs of CPU time.

| | floats in cache | integers | a pass over memory | the workers' CPU, % of a core |
|---|---|---|---|---|
| ten ordinary machines, mostly | 38 to 52 | 34 to 39 | 31 to 38 | 47 to 51 |
| one that was slow at first | 44 to 86 | 39 to 46 | 35 to 57 | 59 |
| the slow one | 58 to 109, mostly 100 | 47 to 53 | 165 to 288 | 133 |
| two idle spares | 36 to 58 | 32 to 41 | 33 to 48 | |

The floats follow the workers most closely, and need no memory. Idle spares read a little fast, so a machine is compared with
its own pod as well as with the spare.

## A swap must not cost the promise

The first version simply drained the machine. But a drain counts as its pod's one fault: once the view has changed, two
seats have their second copy only on the machine that is leaving, and a crash's view forgot that machine. A user
who drains accepts that, but Polder may not open such a gap by itself.

So the simulator follows half of all swaps with a crash in the pod, and excuses no halt. With the plain drain, 20 of
2,988 schedules lost both copies of a save. Now the machine stays in later views until the copies are whole, a new
leader waits for its report, and it can stand surety for a suspect. Drains gain the same. Longer runs found two more gaps: a
leader that had an older save did not wait for that report, and a pod on two domains could swap in a spare that had just died.

The three keepers are never swapped, since the store is exposed while one hands over. That leaves 3 of `district`'s 48
machines able to hold the job up.

## Where to swap, and when

At first the pod saved by itself at its next superstep, and the threshold was 1.3 (`b746f5d`, changed in `2a38b84`). At
`district`, four of six swaps then took 2.3 to 3.7 s, and in the two that we traced the whole job stood still. A pod's own save holds its log and the live ring,
and the newcomer fetched about 150 MB before its first step, for 19 MB of cells. Among 48 machines a few are also
always 1.3 times the median, so such a swap gains nothing. At a line there is no log, and the ring is zeros.

| calm, protected, ms a step | swaps | with | without | from the new view until `protected` |
|---|---|---|---|---|
| 15 machines and 3 spares; a pod's save, 1.3 | 2, 2 | 2.59, 2.32 | 2.60, 2.50 | 0.7 s |
| `district`; the same | 3 | 3.60 | not run; 2.54 with `--protect off` | 1.1, 3.6, 3.7 s |
| `district`; **a line, 1.5**, and saves squeezed | 2, 1 | 2.56, 2.54 | 2.76, 2.69 | 0.1 to 0.3 s |

Runs with and without took turns. No machine was as slow in these as in the run that began this.

Slowness may follow the work, as where busy hyperthreads share cores. Swapping would then never end, so each swap that soon
follows another makes its pod wait four times as long. That allows about seven in 30 hours.

## The rule as it stands

Each agent times a fixed piece of arithmetic ten times a second. A pod saves, and swaps a machine for a spare, when:

- it has taken 1.5 times as long as both the pod's median machine and the spare, for 3 s plus twice the time of a save and a
  restart. That wait grows fourfold with each swap that soon follows another;
- the pod is `protected` and has three failure domains, the machine is no keeper of the control store, and the store answers within 3 s.

The slow machine becomes the last spare to be chosen.
