# One stand-in for a block

## The problem

The largest runs had all used the benchmark's harness. Runs of at most 24 machines showed why the users' launcher would not last.

| measured | projected for 4,096 machines |
|---|---|
| Each machine had a stand-in of five threads. A soft `ulimit -u` of 90 refused 18 machines, and blamed the hosts | over 20,000 threads. A limit of 4,096 stops near 780 machines |
| A lost node cost 1.6 to 1.8 calls of srun a second, for ever | Slurm's 40,000 steps are gone in 1.5 hours, and then no resume can start |
| A calm machine made 430 to 575 calls by path a second in its folder | over a million opens a second on shared storage |
| After 4 of 9 long suspensions the launcher took its sleep for silence, and ended the allocation | |

## Threads

| option | verdict |
|---|---|
| start a stand-in's threads on first use | still a process for each machine, which alone is over the limit at 4,096 |
| no stand-ins: the launcher does it all | lines and status would end with the launcher |
| one merged report for a block | `status`, `drain` and succession all rest on a folder for each machine |
| **one process for a block, which holds all its machines' folders** | chosen |

A machine's loop became a state machine, `MachineLink`, and one thread polls them all. Their writing goes to eight shared threads, with a strand for each machine and stream.
One thread for all output would not do: a new root waits there for the lines of the old one, which would queue behind it.

There are as many stand-ins as logins: 64, or the square root of the machines. So a job of up to 64 machines still has one for each, and a killed stand-in touches only one.
A drain had been SIGTERM to the stand-in. It is now a real-time signal with the machine's number, since two ordinary signals at once would merge.

## Files

The relay asks inotify which of its agent's files have changed. That works on shared storage too, since the writer is on the same host. A host that has no inotify instance left is polled as before.
The stand-ins tell the launcher which report is new, and the progress line uses the launcher's picture.

A first version also looked at each file once a second, in case of a miss, and came to 30 calls a second. With such a look every 5 s, two runs gave 27 and 18, on a busy host. Most of what remains
is the agent's own writing: its report five times a second, and its record as lines are printed.

## Steps

After one round of all routes, a silent node is called only directly, at gaps that grow fourfold to five minutes. The stand-in asks Slurm which nodes the job still has, which takes no step, and gives up any other.

Long gaps alone would be wrong: after an outage of its own network, the launcher must hear of its hosts before the cut-off time is over. So while a stand-in hears no host at all, one of its links calls every 3 s, and the first answer wakes the rest.

One step for a whole block was not built. srun sends one standard input to all tasks, so a dead node might hold up its block, and a lost hub could not be replaced inside the step. It needs a channel of its own to each node.
**So a start still takes up to three steps for each node, and an automatic resume or an attach one.** Two of the three are surveys, for ports and, with spares, for a save. [One Slurm step for a block](one-step-for-a-block.md) has since ended that.

## Sleep

Silence is measured on a clock that advances at most a second between two readings. The hubs and trunks use it too. Otherwise each suspension would break every call, and cost a step for each node.

## Measured

As in `tests/launch/measure_launcher.py`, once each, on four cores of a very busy host. On the launching machine, with 16 hosts and `--collect`:

| machines | processes | threads | MiB |
|---|---|---|---|
| 64 | 97 | 355 | 171 |
| 128 | 97 | 483 | 186 |
| 128, with a stand-in for each | 161 | 675 | 292 |

Threads still grow until a block has three machines. From 192 machines to 4,096, the stand-ins have 576 by calculation, besides the logins.
The launching machine's calls by path were not obtained: under that load strace saw next to none, of the old launcher too. Nor was 1,024 machines' start run.

Slurm had two hubs and a `SlurmdTimeout` of 10 s. Requests for steps include those that Slurm refused.

| nodes | requests at the start | nodes lost at once | requests in the next 30, 60 and 90 s |
|---|---|---|---|
| 6 | 24 | 1 | 1, 5, 5 |
| 12 | 42 | 2 | 1, 11, 11 |
| 24 | 78 | 4 | 6, 25, 25 |

So a loss takes about six requests, and then none. Before, one loss took 113 in 70 s and went on. By projection, 4,096 nodes take 12,500 steps to start and 3,100 for 512 losses,
which leaves room for five resumes. With Slurm's default timeout of 300 s, a loss takes about four more.

