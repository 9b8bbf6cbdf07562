# Envoys: how a fleet reaches the control store

## The problem

In 0.3.0 every agent called etcd and watched two keepers. On 448 real machines a start took 25 s, and one keeper carried 1,500 connections.
On one host, a start cost each keeper about 15 ms of CPU for each machine, which is 61 s at 4,096. Time limits grew by 30 ms for each machine to hide that.
Fleets of up to 256 machines ran other code than larger ones, so ordinary tests said little about those.

| unit cost at etcd, with 1,000 and 4,096 synthetic clients | |
|---|---|
| a connection | 0.9 to 2.7 ms |
| a call | 0.5 to 0.9 ms |
| an event on a watch | 0.13 to 0.65 ms |
| one side of a handshake, with P-384; with X25519 | 2.8 ms; 0.55 ms |

## The options

| option | verdict |
|---|---|
| Longer limits and staggered starts | That was 0.3.0. It fails at 1,000 one-core machines ([scale.md](scale.md)). |
| etcd's gRPC proxy in each pod | Not tried. It is 192 more processes to keep alive, and the simulator could not run it. |
| Pods decide their own views | It needs a consensus of our own, and 64 views cost a member only 0.06 s. |
| New kinds of the protocol's `Letter` | Those go to a machine's id, and a host list has only addresses. They also stop when the `Machine` exits, while a keeper must serve on. |
| A layer below the `Machine`, on the same links | Chosen. The protocol still emits `Transact` and `ListStore`, and the simulator runs the layer too. |

## How it works, and why

- **Three envoys, each with its own keeper.** A crash in every pod takes one envoy and one keeper, and leaves each pod one whole way.
  A call tries the ways in turn, after 100, 200, 400 ms and so on. In all nine such pairs it is answered within 350 ms.
- **The caller makes the ticket,** so a repeat by another way is harmless.
- **Envoys answer nothing from memory.** They merge equal listings, but one that is asked for after the shared one has left waits for the next.
  So every listing is still linearizable, and no key needs an exception.
- **Small news comes from all three envoys,** so that a crash delays none. Above 16 KiB they only give notice, and the follower asks one of them.
  News waits for the last to be acknowledged, which makes batches under load and costs nothing at rest.
- **While no envoy answers, the next machine steps in every 0.4 s.** Doubling the number instead would make a whole block envoys while cold links wake.
  An envoy that answers is enough even if the store is down. Otherwise an election would draw the whole fleet to the keepers.
- **A keeper sends etcd one request at a time,** with up to 128 calls in it. etcd checks all expectations of a request first, so no call may change a key that another names.

## What we got wrong

- **A follower that had left was told for 5 s more, and blocks were not the pods.** At 256 simulated machines the worst had 129 links at rest, and the mean traffic was 95 KB/s.
  With a goodbye, and seats dealt by the host list, those are 69 and 53 KB/s. We did not measure the two changes apart.
- **A keeper tried its own member only at every third attempt.** The other two went through envoys and came back to it. With one keeper and a third of all calls lost,
  one schedule of 5,000 halted (seed 1395). Every attempt now also goes to the machine's own member.
- **We shortened the wait before others take over the copies of inputs,** as described below.

## Founding without the join hosts

Founding decides only whether a run starts. That at most one resumes is up to the voters and the chain.
If most join hosts have not answered for a second, a majority of the record's elders found the store, and the planner then only resumes.

Letting any three machines found one would need fewer hosts. But the small side of every cut would then found a store, wait out the cut-off time, and use up an attempt.
The join hosts and the elders can still each found one. A store with no plan gives way to one that has a plan, or else to the lower id, by a compare-and-swap that excludes a plan.

## Records of inputs

A flood on a GeoTIFF caused 7,959, 24,056 and 56,726 watch events on 32, 64 and 96 machines, or about 6N². etcd now has three watchers, whatever the fleet.

| change | why |
|---|---|
| A record's key leaves out when and where it was seen | Equal news from two machines was stored twice. A wait of 1 ms for each machine hid that. It is now 5 ms for each doubling of the fleet |
| Digests of parts wait until the worker next speaks, or for 1 s | Each strip of 16 rows was a write. Nothing needs them sooner |
| A write that the watched keys rule out travels without its values | Equal records have one key, so each had needed a request of its own |
| Each stored chunk of a copy is announced, and puts off a takeover | See below |

With only the first two, 1,040 agents had a plan 7.3 s after the first was launched, and then halted: a machine could not tell the store of an input for 60 s.
A trace at 65 agents showed that the 3.4 MB of small inputs took 6 s to store on the keepers' shared core. The others waited at most 6 s at 1,024 machines before they all sent the same chunks.
We took that for the cause, without a trace at full size. With all four changes, the same fleet started, and stored 988 records of 416 KB in all.

**Every machine still hears every digest,** and keeps it in its saves: 16 bytes for each block of the terrain. We weighed keys for ranges of blocks, which only their readers would list.
By arithmetic that is 100,000 calls at 4,096 machines, which is worse. The remaining way is for keepers to compare parts in memory, and for a save to hold only its seat's.
That changes what a resume knows after disks are lost, and is not built.

## The fixed cost of a start and an end

A keeper stayed for 0.4 s after the ending, and now leaves once its followers have heard, after 0.1 s at the least.
A job on one host listened for 0.3 s for a live run, which its lock rules out. A program of one superstep on six local machines, on four busy cores:

| | seconds to the plan | from the finish to the exit | in all | CPU seconds |
|---|---|---|---|---|
| before | 1.14, 0.80 | 0.42, 0.43 | 1.78, 1.38 | 1.67, 1.49 |
| after | 0.70, 0.58 | 0.13, 0.12 | 0.92, 0.77 | 0.97, 0.92 |

## 1,040 agents on one host

The first run missed the goals of 2 s of CPU and 150 peers for a keeper's start, with 13.9 s and 173.

- The plan came after 7 s, so joining took at most 7 s of the core that the three keepers shared. The rest came while the workers loaded. We have no profile of it.
- The join hosts were the first hosts of the list, and so also envoys of three blocks. Envoys whose join host is silent for 2 s greet the others too.
- The test then waited for ever, because it had frozen the root whose status it followed. The job itself had recovered, and went on to three job saves.
- In that recovery, pod 0 evicted five live machines in neighbouring seats, after 10 s of silence. We do not know why.
- With cold links on one core, a join host was no founder in two resumes of twenty, probably because the others wait only 0.5 s for it. The store then had two voters until it had healed.

[The keepers' work](keepers-work.md) and [losing keepers](losing-keepers.md) go on from here, and change some of the above.

## What still depends on the fleet's size

- Offers are still keys in etcd, written in batches.
- `wake_time`, the failure detector's patience with a cold link, is 10 ms for each machine up to 10 s. A fixed 10 s would slow the recovery of small jobs, unless witnesses and spares keep their links awake.

## Questions for real machines

On one host, 1,040 agents now start `coast`, lose one in every pod, stop, resume and finish with the right digest. That host hides cold links, and shares one disk and its cache.
Does `coast` start and finish when each machine has only its own tiles? We ask 52 one-core machines first. Then the most that can be had: how long until all workers run, until the first step, and until all pods are protected after a crash in each?
