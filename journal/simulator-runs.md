# Long runs of the simulator

## A million schedules

    polder-sim --count 1000000 --jobs 24 --max-failures 1000

A million in a row have not passed yet.

| commit | first seed | passed | failed |
|---|---|---|---|
| `8998bfc` | the default | 999,999 | one |
| `898da54` | 100000000 | 54,232, and stopped | 100025751, which `6641bd4` mends |
| `6641bd4` | 110000000 | 152,178, and stopped | 110024663, [since mended](resume-majority.md#beginning-again); 110039611 and 110047226, which `c7476ea` mends |
| `c7476ea` | 120000000 | 254,223, and stopped | 120088605, the same fault as 110024663; 120199397, whose resume began from superstep 0 although its halt had lost no copy of 2, and which is not traced |
| several, up to `63e3ea0` | 30000000 | 299,992 | eight, each mended before the next row. Six were bugs, and two [wrong checks](simulator.md#what-it-found-that-we-left) |
| `63e3ea0` | 30300000 | 180,000, and stopped | none |
| `178c577` | 40000000 | about 300,000 | two, which `818c63e` mends |
| `4d9141c` | 60000000 | 299,999, and stopped | 60043973, a fault of the simulator's model |
| `0a01d51` | 62000000 | 169,997, and stopped | [62021296](bugs/drained-machine-leaves-beside-a-dead-disk.md), [62073871 and 62140924](bugs/stranded-pod-halts-although-a-spare-could-come.md): one bug, since mended, and two faults of the model |
| `6d86258` | 70000000 and 72000000 | 26,000, and 6,000 with `--favour` from 71000000 | none |

The first took 63 minutes, or 58 ms of CPU a schedule, on a busy AMD EPYC virtual machine of 32 cores. It was built with
link-time and profile-guided optimization and a free-list allocator.

`--favour` meets rare races several times as often: 4 of 60,000 schedules failed at `ba8f66c`, and none of 60,000 at `9d7d893`.
The journal lists [the faults that were found and mended](simulator.md#what-it-found).

## Planted bugs

`--plant NAME` tampers with what goes into and out of the protocol. Of seeds 1 to 300, at `c4dbb05`:

| name | bug | schedules that fail | how |
|---|---|---|---|
| `early-count` | a save counts before its copy exists | 139 | a save lacks a copy |
| `early-sync` | a file counts before it is written | 94 | a job save lacks a copy |
| `early-trim` | a log is trimmed before the save | 55 | one crash halts the job |
| `missed-duplicate` | a resent batch is taken as the next round's | 106 | a wrong read |
| `stale-version` | reads get the version before | 148 | a wrong read |
| `shared-domain` | two copies on one host | 20 | a save lacks a copy |

## Pinned seeds no longer reach their bugs

A seed keeps its number but not its schedule, once the simulated store or the faults draw otherwise. We undid six fixes at once: the pace of the record's marks, the turn round a broken relay,
the stop's hold on lines in a replay, the wait for observed values that are coming, the halt for a peer that never replies, and the superstep's length after a lapsed read.
None of the nine seeds that were pinned with those fixes failed. Nor did 1,200 new schedules that favoured broken and slow links, stops, hung disks, sick machines and crashes.

So the older seeds in `tests/faults/test_open_schedules.py` are now ordinary schedules, and guard nothing in particular. Those bugs took tens of thousands of schedules to show, and a new seed would lapse in the same way.
A script for one machine, as in `tests/protocol/machine_test.cpp`, would last. The other 16 seeds were not tried.

## A cause log that only a spare has

Seed 700991, with sick machines and crashes favoured, failed because a resume let the last run's lines stand. The check was wrong. The planner had found the whole cause log on a spare's disk, and the check counted only seated machines,
since a spare may come after the plan. It now counts a spare if the plan knows of the lines and says that nothing may differ. Such a plan is then held to observing nothing afresh before them.

## Two of 10,000

Seed 9718 halted needlessly. A machine with a full disk gave up its seat before any pod-mate had entered the first view, so none of those could deny that values had been observed. The leaver can, and its word now counts.

In seed 6716 the check was wrong. It expected a resume from a halt's saves although both disks of one seat had stayed away. It now expects that only if the hosts that come have every seat's newest file.
