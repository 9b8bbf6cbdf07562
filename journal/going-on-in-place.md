# Going on with the machines that are left

## The problem

In 0.3.0 a resume wanted all of `--machines`. At the brief's rate of faults and a median repair of 20 hours, about 295 of 4,096 machines are away by hour 30, so the spares run out, and then no halt could be resumed.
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
