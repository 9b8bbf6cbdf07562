# The ledger of inputs, and the store that died with its keepers

## The problem

With 4,096 agents on 456 hosts of one core, `coast` [evicted 18 live machines and halted](ring-on-real-machines.md#4096-agents). The events of all machines show two faults, one after the other.

| s from the launch | |
|---|---|
| 8 to 19, and 42 to 108 | The keepers' turns are late: 168 s in all for the three, and up to 7 s at a time. The other nine agents of the first keeper's host are never over 0.4 s late |
| 50 to 105 | Late turns everywhere, with 85 s of the agents' own work in them. The envoys are 5% of the machines, and have 29% of the late turns |
| 54, 78, 100 | The keepers are evicted. They go on keeping the store while their pod has yet to dismiss them |
| 108 | Two voters are left, both evicted. They are dismissed, and wait 10 s for successors |
| 118 | They give up, start again as spares, and so delete the store. The job is calm by then, and steps |
| 123, 183 | Machines read new inputs, and halt the job a cut-off later |

The evicted were the three keepers, nine envoys, two spares in envoys' pods, and four agents on the host of a keeper or an envoy. None was a leader.

So **the halt came from a timer**, and not from the overload, which had ended by itself.

A keeper's late turns held little work: 101 ms in one of 5.6 s. So it had a fiftieth of the core. Each agent of the benchmark has a session of its own, and the kernel shares a core among sessions first.
A tenth then goes to the keeper's worker, etcd and four threads of the agent. Niceness counts only within a session.

**Our first guess was wrong.** We thought that each agent tells the store of each file. But envoys and keepers already merge equal notices. The cost is on the way back, where every machine hears of every record.
With 80 real agents, each machine adds one or two entries for its parts of the rasters, and each tile two. That comes to about 7,000 entries and 2 MB at 4,096. A keeper sends them to 64 envoys, and an envoy to 61 members.
The logs do not count bytes, so this is inferred from the roles that were late, and from a rig that shows the same. A `late` event now counts the turn's letters and bytes.

## The rig

`tests/protocol/store_load_test.cpp` has the real code of 3 keepers, 192 envoys and one whole block. They share 2 MB in 10 s. A letter costs 1 ms and a megabyte 0.1 s, as at a fiftieth of a core.

| seeds 1 and 2 | before | now |
|---|---|---|
| a keeper's longest turn | 1.4 to 2.3 s | 0.20 to 0.23 s |
| an envoy's | 0.9 to 2.9 s | 0.19 to 0.21 s |
| what a keeper sends | 78 to 86 MB | 32 to 56 MB |
| a keeper's letters a second | 306 to 338 | 424 to 440 |
| all have heard all, after the last notice | 2.0 s | 0.7 s |

The changes were measured only together. There are more letters than before because no agent stands still.

| cause | change |
|---|---|
| One turn answered all followers, with up to 1 MB each | Changes are paced by their bytes: 16 MB a second, and half a megabyte at once. Followers take turns |
| Each keeper sent everything to each block | Large news enters a block through one envoy, which passes it to the other two |
| A member asked whichever envoy was first, and another after 0.5 s | It asks its own, which answers when it has the news. Its patience is 40 ms for each follower |
| An envoy passed on notices every 25 ms, and repeats after 0.5 s | The first gap is 10 ms for each follower of a keeper, and the second is that patience |
| If the keepers were 2 s late, all 192 envoys greeted them every second, on the thread that heals the store | About 18 do |
| A machine halted the job if the store took none of *its* records for a cut-off | Any machine's records show that the store moves |

## An evicted keeper stays

It stays for up to the cut-off time, while the chosen keepers among the voters would be no quorum without it. Otherwise it leaves after 10 s as before, since its pod may need it as a spare.
`test_evicted_keepers_keep_the_store_until_others_can` delays all new members by 12 s. Before, it left one member of the store, and the job was never protected again.

## What else grows with the fleet

[A patch](the-ledger-at-scale-census.patch) logs every letter of real agents. These are two runs of `coast` with 6,400 cells, 100 s and no rasters, under `--local`. The larger was before these changes. The last column is from the code.

| path, at its busiest machine | 2x20 | 4x20 | at 64x64 |
|---|---|---|---|
| peers of any machine; of the median one | 39; 21 | 49; 21 | about 150, for a leader that is a planner too |
| entries of the ledger; their KB | 165; 223 | 250; 255 | about 7,000; 2,000 |
| peers for parcels in the job, at a stencil's planner | 39 | 27 | a group has under 64 teams. The forecast's editor has 63 more |
| peers for results within a pod | 19 | 19 | 63 |
| orders and reports a second, at a leader | 196 | 206 | 240 and saves |
| the barrier's totals in the whole run, at the median machine, KB | 49 | 76 | about 3,000, from gathers |
| the cause log at the root, in and out, KB | 489 | 638 | 4 KB a machine, so 16 MB in |
| letters of the ending | 89 | 105 | about 400 |
| spares' letters to the root, a second | 2 | 2 | 64 |

**One more path led from every machine to the root.** A worker that is to write to a Zarr store waits until its causes are on disk, and its agent asked the root 20 times a second. That would be 80,000 questions a second, on 4,096 links.
It now asks its leader, which asks once for its pod, and both ask ever less often. `coast` writes no such store, so we found this by reading. The root also repeats a poll of all pods no sooner than 0.2 s at that size, where it was 0.05 s.

**The cause log is the next to grow.** A stencil observes values in each leg, and the first line after a job save brings them all to the root. That is about 170 bytes for each team and leg: 170 MB for 4,096 teams and 240 legs, shipped to the disks 256 KB at a time.
A forecast on 448 machines [once halted there](keepers-work.md#do-4096-agents-finish). That was before values went in bounded parts, and we have not seen it since.

Rasters and the launcher's lines were not counted. Rasters pass through each pod's first seat to the editor, so their load goes by the grid.

## The keeper that was evicted among 448

It fell silent 6 s after the plan, while the machines told each other of their inputs. It had 64 envoys to serve and ten workers on its core, so the same cause is likely. But only pods with rings noted late turns, so we cannot show it. All jobs of over 16 machines do now.

## Not taken

- **Each machine hears only of the parts that it reads.** That ends the square. But a part that is known may be read after its file has changed, and one that is not may not. And a resume takes the ledger from any one disk. Both need all parts everywhere.
- **A tree for news above the envoys.** It would spare the keepers two thirds more, at the price of a hop through other pods' machines, which may be the ones that have crashed.
- **Keepers that hold no seat.** They are in one pod so that a crash in every pod takes only one. Spares have no such bound.
