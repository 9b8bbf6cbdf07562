# Whoever the others wait for is swapped

## The problem

At `40150740` three probes each looked for one cause ([slow cores](slow-machines.md), [stalls and round trips](sick-machines.md#stalls-and-links)), and each had blind spots.
These are of a stencil whose kernel sleeps, on 12 machines and 2 spares:

| fault | then |
|---|---|
| one machine is ten times as slow | 39 to 47% of the pace, for good. A stencil's machines and keepers were exempt, and a share has a floor of a quarter |
| one cable loses 30% | 28 to 31 of 40 s lost. A good second took a point off its score, and a silent one added none |
| a leader runs for a tenth of the time | 36 to 47% of the pace. All round trips were to the leader, so all looked alike |
| one disk takes 2 KB/s | its pod saved nothing for 60 s, and then all waited 47 to 61 s for the replay |

And when one link made a job six times slower, the status blamed sound ranks in 51 of 96 looks.

## The rule

Each machine keeps figures of its last 3 s (`src/protocol/messages/figures.hpp`). Each is a **share** of its time and a **cost** for one unit of work.
One pure function compares them (`src/protocol/membership/holdup.hpp`), for a pod's leader and for `polder status --why`:

1. A machine holds the others up by its share beyond their median, but by no more than they do wait.
2. It is **slow** if its cost stands out too, and that explains 30% of the time. Otherwise it only has more to do, and is named from 50% on.
3. The leader swaps a slow one once that has lasted 3 s longer than a single hiccup would show, and has cost as much as the move will.

| option | why not, or why |
|---|---|
| waiting alone, with a trial swap that is remembered | Needs no probe at all. But every uneven program would lose a sound machine in each pod, and again whenever its work moves |
| who sent a round's last letter | Exact for a barrier. But a stencil runs ahead, so its last sender is seldom waited for. It also touches the step path |
| TCP's own counters | They tell a link from a core cleanly, but miss an agent that is behind, and the simulator has none. Not built |
| **shares for who, costs for whether** | chosen |

So the loop of fixed arithmetic stays, against our first plan. It accuses nobody now. But in a program that is no stencil, nothing else tells a throttled core from more work.
The comparison with a spare's probe is gone, so a spare that is as slow may be seated. The fourfold patience bounds what that costs.

A link's cost comes from two time stamps in each small letter, as in TCP. A machine takes the lower median over its pod-mates, so a neighbour of a bad machine looks sound, and a leader is judged like any other.
One that talks to only one mate asks two more, and only while that trip is long.

## What failed on the way

| version | what we saw | change |
|---|---|---|
| a link's share is rounds times the mean trip | 30% loss took 80% of the pace, with mean trips of 45 to 85 ms and 3.5 rounds a second. Named in 3 of 25 looks | A round waits for its latest letter, so each trip counts by its length. Then named in all 8 looks from the 4th second to the swap |
| the pod saves before it moves | saves took 5 to 14 s over that cable | after one save interval it goes on from its last save |
| the leaving machine offers its newest save | the spare fetched it over the bad cable, and the job stood still for the remaining 12 to 19 s, in 3 of 4 such swaps | it acts as the loser of [a broken link](broken-links.md) does |
| workers tell of a wait once it is over | in a long stall, figures still said that nobody waits. One of 6 runs had no swap in 27 s, probably for that | a round that has stood for 1.5 s counts, and so does waiting that no machine's work explains |
| stalls are the lateness of the agent's timer | 10 to 30% in a calm job | the timer was often set for a time already past |
| every letter's stamp counts | 1 of 2,000 schedules swapped a sound leader, for duplicates that came seconds late | only a sender's newest letter counts |

## False swaps

We had workers' timelines from two calm runs of `coast` on 112 real machines, of 77 s each, in which the median machine was idle for half of the time. They lack the agent's figures, so CPU time stood in for busy time, and only the rule for cells was tried.
No machine came beyond 3.5 of the 6 s that a swap needs, although cells took up to 17 times the usual for moments. By waiting alone it was 4.5 s. `--why` would have named a machine in 11 of 295 looks.

## A slow disk

A pod keeps a line in memory until its files are written, and so had no room for another save. It now lets go of the line as soon as one of its disks is found slow, since that write holds its own copy.
That machine has one more save in memory meanwhile. The swap waits 15 s, because one sync on a sound disk can take seconds, and the job steps on.

## What it costs now

On the same 12 machines, of a host at a load of 70 to 180. These are single runs, taken as the rule grew.

| fault | it lost its seat after | the pace |
|---|---|---|
| ten times as slow | 10.8 s | whole from 15 s on |
| the root runs for a tenth of the time | 9.4 s | whole from 10 s on |
| a disk takes 2 KB/s | 18.1 s | never fell, and the pod's save was never over a second or so old |
| 30% loss, six runs, two of them on the root | 11.5, 11.9, 12.3, 14.2, 15.7 and 26.9 s | whole within 20 s in five. The third and the last were evictions, and the last led to the fourth change above |

A slow disk under the program's own files still looks like more work. Nothing here has run on real machines.
