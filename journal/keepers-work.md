# What a start costs the keepers

## The problem

With [envoys](envoys.md), 1,040 agents on one host still cost a keeper 13.9 and 6.2 s of CPU in two starts, and 172 peers. The goals were 2 s and 150. etcd had about 60% of that.
On 49 real machines `coast` took its first step after 30 to 40 s, and most of them idled for 25 s of that.

## What was changed

| cause | change |
|---|---|
| etcd's JSON gateway parses a nested transaction once for each level, and then makes the call in gRPC | Keys and status go in gRPC, through libcurl and protozero. The gRPC library would have been loaded by every agent |
| A file whose bytes were stored under another name counted as another machine's to send. It waited up to 6 s to take over, and each takeover put off all others | A copy is stored once any record says so. Only the machine whose request came first sends it |
| Machines read the same files in different batches, so each batch was stored and told to all | A record of one file has a key of its own. Envoys and keepers merge such *notices*, and nobody answers them |
| Founders listed all offers up to 20 times a second, and all others polled the store | Keepers hear offers on their watch. Watched keys are listed from memory |
| Each machine read a random page of the roll | It first reads the pod that it was dealt to, as its whole block does |
| Each spare wrote and listed once a second | It writes once, and lists every 10 s unless it has been out of touch |
| The join hosts were the first hosts, and so envoys of three blocks | They trade places with the hosts of the keepers' seats |

A small folder's records still travel as one, since a machine that knew the folder and not yet its files would hide them.

## What it gained

One run each, on four cores. We did not measure every change by itself.

| 130 agents, 2,048 cells | first superstep | a keeper's CPU |
|---|---|---|
| before | 46 s | 3.3 s |
| gRPC for keys alone | 46 s | 2.8 s |
| all of the above, and quicker loading in the flood | 21 s | 1.0 s |

| 28 agents, 9,216 cells in 81 tiles, the same flood | first step | a keeper's CPU |
|---|---|---|
| before | 25.5 s | 5.4 s |
| all of the above, and fewer system calls for each path | 11.3 s | 1.5 s |

At 1,040 agents [a keeper now uses 3.2 to 3.4 s](../docs/scaling.md#on-one-host), so the goal is missed. On the test's own terrain, a quarter as large, it used 1.1 s on one host and 2.4 s on another. Up to 1.5 s comes before the plan, and any other agent uses 0.8 s.

We had expected most from gRPC. But an idle keeper used 5% of a core, so the length of a start mattered as much as its calls.
Probing the members a third as often failed a test, which did not see them die before they were back. We took that back.

## Real machines

On 448 machines of one core, the keepers were busy for 20 s with packets more than with calls, and their own workers loaded last. Notices and news now go in fewer batches, the more followers there are.
With 112 agents on one host, the busiest keeper then sent 12,300 packets in place of 16,100.

With 4,096 agents on 456 machines, the keepers' hosts stayed saturated for 80 s, and eight pods never started. Eight pods have children in the tree of pods, and their machines made about ten look-ups, one after another.

| cause | change |
|---|---|
| While no envoy answered, another stepped in every 0.4 s. A machine knows eight, so after 2.4 s of cold links its whole block called the keepers | Every 2 s before it has joined. With links that wake after 3 s, a keeper of 156 agents had 55 peers in place of 155 |
| An envoy whose keeper was a second late followed all three, and asked each five times a second. We found this by reading | Limits and repeats follow the time that the last answer took |
| Look-ups went one at a time | A machine asks for all the pods that it lacks at once |

We could not get 1,000 machines, and had 456 again. These are single runs of `coast`, in seconds. [The forecast's own start](flood-start.md) changed between them too.

| | `fbe94157` | `ba91a6cb` |
|---|---|---|
| 448 machines, 34,000 cells: all run; the first step; the digest | 4.5; 28.6; 99.5 | 2.0; 7.8; 62.3 |
| a keeper's CPU for that start | 5.9 to 8.4 | 2.2 to 2.8 |
| a crash in every pod: the median pod lost; the worst; the digest | 34; 62; 155 | 9.3; 28; 99 |
| 16,000 cells with rasters | 108 | 74 |
| 4,096 agents: all run; all step | never | 37; 96 |

The 4,096 agents were at superstep 33 when the run's limit of 190 s ended it. One of them was evicted alive. The hosts of the first keeper and of the root were saturated throughout.

## What was left

- **With 4,096 agents a keeper's host still had about 1,300 connections,** and the keeper used 13 s of CPU. We do not know who the callers were.
- **Offers are still one write each.** Keeping them out of etcd needs the keepers to exchange them, since no one keeper hears of a block that lacks an envoy.
- **Every machine hears all digests of parts.** The flood caps those at 65,536 a raster, which is 1 MB at any size.
- **Every seat's save holds the copies of the small inputs that it has opened,** which was 10 GB in a job save of 1,024 seats. Leaving them to seat 0 fails when its save is older than another's.
- **`wake_time`** is 10 s from 1,000 machines on, and less below. A fixed 10 s would only slow small jobs' recoveries.

## Do 4,096 agents finish?

The last try shared the one core of each keeper, and of the root, with eight other agents and the tunnel. Does the job finish, also through a crash in every pod, if those four hosts have four cores?
And with a spare for each pod, are all 64 pods on 448 machines protected within 10 s of a burst? One host cannot hold that many agents, so this takes the largest fleet that the pool gives.

They do not finish. On 452 hosts of one core and those four, `2796ca0c` planned after 2.2 s, and 63 pods were seen to step between 57 and 110 s. The burst came at 100 s. The 49 pods that were seen to make it up lost 12.8 s at the median.
There were 87 faults for 64 crashes, so live machines were evicted, and the job was near its tenth superstep after 155 s and unfinished after 330. A keeper's start took 12 to 17 s of CPU.
The two hosts that we looked at had 880 and 1,120 connections, for nine agents each. So larger hosts for the keepers and the root were the wrong guess.

Before that, a calm run on 448 machines had all workers running after 1.6 s and all pods stepping after 5.2 s. It wrote its files, and then **halted at its last boundary** after 60 s, blaming the link from pod 1's leader to the root.

The second question has no answer. The runs with a spare for each pod, with `kestrel` and against MPI were started, but the machines were taken back before we had fetched their results.
