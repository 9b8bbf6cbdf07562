# Going on with the machines that are left

## The problem

In 0.3.0 a resume wanted all of `--machines`. At the first user's rate of faults and a median repair of 20 hours, about 295 of 4,096 machines are away by hour 30, so the spares run out, and then no halt could be resumed.
A halt for two ring neighbours or a pod cost 62 to 76 s, of which 45 to 60 s was a fixed wait. A forecast must expect 0.1 such halts if a burst of faults is spread over the fleet, 1 if it lies within 400 hosts, and 6 if within a pod.

## One path

| option | verdict |
|---|---|
| A neighbouring leader fences the silent pod, and the next plan goes into the same store | Saves founding a store, about 2 s. But the loss of pod 0 takes the store, so a second path is needed anyway, and every key would have to name its run |
| The ordinary resume, run by the same agents (built) | Safety rests on the voters and [the chain](one-chain.md) alone, and neither depends on any time limit |

## Too few machines

| option | verdict |
|---|---|
| Regroup onto as many seats as there are machines, as for [another `--machines`](another-number-of-machines.md) | Spreads ranks evenly. But it gives up what a halt wrote, and machines that return find no seat until the next halt |
| Keep the seats, and let some machines fill two (built) | It is the state after a crash with no spare, so hand-backs work as they are |

Machines are shared evenly among the pods, so a lost pod is rebuilt from the others. Nothing is refused for good on the word of too few: each obstacle becomes a halt that names it.

## How long to wait

The classic answer to renting or buying is to wait as long as going back would cost, which is the age of the job save: up to two minutes. But a halt writes the saves in memory, so a needless halt
during a cut loses almost no work, and costs only the resume. So the wait is a constant below that cost, 3.9 s by default, and only while attempts are left.

Shortening the old rule for silence would have been wrong. One crashed keeper stays seated until the store has elected a leader, which takes 4.8 s at 4,096 machines, and the whole job would have halted for it.
So the short rule needs two silent failure domains in one pod (`src/protocol/membership/loss_watch.hpp`).

## Bursts

Hosts are dealt around the pods, so a burst among neighbours is one crash in each of many pods. In a pod of ten seats or more, a partner now sits half a ring away, which is half the fleet in the order of hosts.
In an even ring partners are then mutual, which also halves the pairs that are fatal. The 15 voters were the first three seats of five pods, and so all among the first three hosts for each pod. They are now spread over all hosts.

A random quarter of the fleet takes 8 of 15 voters with a chance of 1.7%. The job then waits for them, or for `--without-majority`.

## Measured

Agents were started by hand on one busy host, with four cores, a tiny state and no spare. The lost machines fell silent and lost their disks. Times run until the job steps again.

| loss | machines | 0.3.0 | now |
|---|---|---|---|
| two ring neighbours | 9 | no resume without spares, and 62 to 76 s with them | 10 to 11 s, in two runs |
| a pod | 9 | the same | 10 to 11 s, in one |
| pod 0, with the keepers and all `--join` hosts | 9 | no resume | 13.1 s, in one |
| a random quarter, with an archive | 16 | no resume | 1.1, 1.9 and 2.6 s. None of the three took both copies of a save, so none halted |
| the quarter that holds all three copies of a seat, with an archive | 12 | no resume | 10.2 s, in one |
| over ssh: a pod; pod 0 | 9 | no resume | 12.6 s; 17.0 s, and 14.0 s once the loss of the keepers halted the job sooner |

`tests/faults/play_trace.py` played the [record of real faults](fault-campaigns.md) against `wet` on 400 cells square, as 10x10 with 4 spares. Its 400 nodes were folded onto the 104 agents, so up to 30 were away at once,
and there was about one fault a second. One in ten killed a machine's workers again and again, and the others killed its agent and left its disk. All ran on four cores, with `--dead-after 1.5 --overload 2 --replace-slow off`.

| steps | faults played, of 584 | halts | rough | calm | goodput | digest |
|---|---|---|---|---|---|---|
| 14,000 | 189: 142 crashes, 14 sicknesses, and the rest on hosts that were away | none seen | 172 s | 128 s | 74% | the calm run's |
| 48,000 | 573: 467 crashes and 50 sicknesses | 1, with 7 s until the next plan | 552 s | not run on that fleet | about 75%, by the first row's pace | that of a calm run on 4 workers |

The second forecast finished before the last 11 faults. It had 404 rollbacks, and 27 times a sick machine's seat moved. These goodputs flatter: on shared cores a lost machine takes no processor away,
killed agents refuse connections and so are noticed at once, and other work disturbed the calm run.

## Not built

**Going on in place under a launcher.** Over ssh and Slurm the launcher starts the agents again. We read what it would take to keep them: the merging of reports, the order of held lines and the books of `--collect`
all rest on one run for each launch. Giving that up risks wrong files, and would save 1 to 3 s on nine hosts. On 520 hosts a launch takes 9 s.

**Spreading a lost machine's ranks.** A program of arrays goes at the pace of a machine with two seats. Several seats for each machine would cost every calm job that many tables and frames. Halting to
[regroup](another-number-of-machines.md) would roll back every pod for one crash. Neither helps with one rank on each machine, as in the first user's fleet.
