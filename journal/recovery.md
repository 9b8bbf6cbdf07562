# From a silent crash to the next step

## The problem

At `quarter`, on real two-core machines with 21 workers each, a pod stepped again 2.8 s after a silent crash, at the median. The target is 2.5 s, and
the whole fleet waits for each second. Detection takes 0.7 s of it, and must stay, since that is what keeps pauses from being evicted.

## Where the time went

We put timestamps and CPU times into the agent and the captain. The job was one pod of 64 workers on three machines, with `quarter`'s cells on each
(`--shape 1x64 --local 3 --spares 2`, `wet`, 4,250 cells square). Its loopback had round trips of 8 ms and 65 MB/s in all. It ran on four cores
of a host whose load was over 100, so wall times are rough and CPU times are the better guide. These are medians of five silent crashes, in seconds from the crash.

| | survivors | the spare, before | after |
|---|---|---|---|
| the new view | 0.71; 0.80 after | 0.72 | 0.79 |
| it has the image, and launches workers | 0.72; 0.82 | 1.18 | 0.99 |
| the last of 21 workers has reached `main` | 0.94; 0.99 | 1.41 | 1.18 |
| the captain begins to step cells | 0.95; 1.08 | 1.89 (1.44 to 2.19) | 1.24 (1.18 to 1.44) |
| the captain's CPU time until then | 0.10; 0.09 | 0.45 | 0.11 |
| its first leg of 187 steps has ended | | 2.80 | 2.86 |

The last row is what the harness calls "until stepping", since a status moves only with a superstep. Here it shows no gain: six threads shared
four busy cores, so what the spare gains the survivors lose. It has to be measured where each machine has its own cores.

We expected the 21 workers to be the cost. They were a fifth of a second. The spare was late for two other reasons.

## The fetch

The spare began to fetch only once it had its seat, although the pod had suspected the machine for 0.3 s. Now an accuser tells the spare that it would
choose, which fetches that seat's image from the partner meanwhile (`Prefetcher`). It has no more than one such image, so a wave of false suspicions costs one copy for each spare.

From the view to the launch took 0.47 s before, and 0.19 s after. An earlier series with this change alone, of four crashes each, gave 0.52 and 0.40 s.
The store's listing and two new links use up a part of the 0.3 s.

## Fresh memory

The same code took the spare's captain 0.45 s of CPU, and a survivor's 0.10 s. These virtual machines report free pages to their host, which takes
them away. Touching 256 MiB of huge pages took 40 to 180 ms just after freeing as much, about 300 ms a second or more later, and 1,200 ms the first time.
A survivor's new workers get the pages of its old ones.

So seated machines tell how much private memory a seat's workers use, and an idle spare keeps as much touched (`WarmMemory`). It frees that as it
starts workers. The pages are marked `MADV_FREE`, so they cannot push anything out of memory. That removed the whole difference in CPU time.

## Not done

| option | why not |
|---|---|
| Launch workers before their image has come, or keep some started on each spare | It would hide up to 0.2 s. But a program may open files before it makes its `Job`, and the agent learns which version of them to give from the save |
| Start the forecast faster | Of the 8 ms of CPU that each worker takes, over a third go to a timer that Debian's shared Highway calibrates as it is loaded. There is no static build of it |
| Suspect sooner, only for the fetch | Every pause of 200 ms would then set off a copy |
| Push a save's pieces, where today it is offered and pulled | The offer already leaves as the save is taken. Pulling costs one round trip, and lets the receiver skip what it has and set the pace |

## What the saves cost

We profiled `wet` at 2x6 with `quarter`'s cells on each machine, for 4,500 steps, once with `--protect off` and once with five job saves. The kernel had 82.1% and 78.6% of
all CPU time, so protection cost 4.4%. A quarter of that was the first touch of memory for saves and logs, a quarter the bulk lane, and most of the rest packing cells and the agent's loop. Nothing stood
out to be cut. On real machines the network's own CPU time comes on top.

## A pod that was not hit stood still

Beside crashes in 11 pods, on one-core machines, pod 0 stood still for 0.94 s ([history 53001](fault-campaigns.md)). Its machines keep the store.

To see it on one host, we ran the recorder at 13x6 with all of pod 0 on one core and the rest on three, and froze a machine in 11 pods. The burst cost the three
store members about 0.9 s of CPU, each on four threads at niceness 0. Pod 0's workers, at niceness 10, then waited for the core for as long as half a second.
Each row is two runs:

| | pod 0's longest step, s | another unhit pod's | the store's CPU for the burst, s |
|---|---|---|---|
| as it was | 1.12, 1.00 | 0.16, 0.18 | 0.91, 0.94 |
| spares listed every 500 ms, and on an answer, not every 100 ms | 1.46, 0.72 | 0.15, 0.12 | 0.72, 0.77 |
| and one thread for each core (chosen) | 0.31, 0.33 | 0.15, 0.11 | 0.84, 0.74 |
| and the store at niceness 5 | 0.15, 0.35 | 0.09, 0.25 | 0.92, 0.28 |
| or at niceness 10 | 0.13, 0.15 | 0.12, 0.14 | 0.82, 0.69 |

The last view came after 1.5 to 2.9 s, with no order among the rows. We left the niceness alone: busy workers would then slow every recovery and
every election, which this light program cannot show. The history has not been played again on real machines.

## The steps in full

1. A leader watches its members, and they watch it. After 0.7 s of silence, or a refused connection,
   the watcher asks witnesses. Only the leader's two **deputies** accuse it at once, and the other members later, in turn.
   Meanwhile a spare fetches the suspect's image, and it has kept memory warm for the workers.
2. One transaction installs the next view and claims a spare. Views list the evicted machine until the pod is repaired. If it
   had only stalled, it hands out its copies until they are whole, and comes back as a spare.
3. Members stop their workers and report. The leader picks the newest whole save. It waits for former members only if a
   newer one has had its copies, and no longer is whole.
4. Workers start again from `main`, skip to the saved position, and replay.
