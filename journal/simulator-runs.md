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

In seed 6716 the check was wrong. It expected a resume from a halt's saves although both disks of one seat had stayed away. It now expects that only if the hosts that come have, for every seat, a file at or after the reported save.

## The first long run after the redesigns

At `f3d51cc9`, from seed 200000000, over 950,000 schedules passed and 61 failed before we stopped. None of these is mended in 0.4.0.
A schedule costs about 200 ms of CPU in the release build. Its profile is flat, and no function takes 5%.

| failure | seeds |
|---|---|
| a halt: mN cannot write to its disk: No space left on device | 200005522, 200298067, 200601232, 200633757, 200682934, 200952993 |
| a halt: part of pod N was silent for N s: mN did not answer mN | 200006207, 200094998, 200193025, 200236492, 200263393, 200346413, 200591059, 200642886, 200655251, 200751964, 200794559, 200876494 |
| round N was printed, beyond the stop's save at superstep N | 200008886 |
| a resume was wrongly refused: half or more of the machines that ran the job last are not here, so they may be running it. If they are not, pass --without-majority | 200014763 |
| Segmentation fault | 200022504, 200165375, 200275619, 200365333, 200578339, 200580178, 200648168, 200808152, 200879312 |
| a halt: pod N is down to one machine, and no spare came | 200119083 |
| the job resumed from superstep N, although job save N was reported | 200149587 |
| no progress, with N agents left | 200195129, 200263364, 200265821, 200288411, 200337036, 200590427, 200718986, 200734138, 200752399, 200764356, 200827651, 200856613 |
| a halt: pod N could not reach the control store | 200404779, 200963521 |
| 'line N from rank N' was printed by mN and again by mN | 200558227 |
| rank N waited N ms for a read, although no fault hit its pod | 200569931, 200802615 |
| a halt: pod N lost both copies of what it may have observed | 200578811 |
| a halt: mN could not reach the control store | 200659532, 200660022, 200742043, 200889737 |
| the job ended without finishing: halted with job save N: only N of N machines came | 200713678, 200880314 |
| pod N went back beyond a save that was reported, and no halt followed | 200773028 |
| rank N observed afresh before round N, which was printed | 200780686, 200869690, 200949995 |
| mN leaves with a copy of job save N | 200940775 |
| the job resumed from superstep N, although its halt lost no copy of N | 200953348 |

We traced only seeds below 200340000. The later ones about saves, observed values and repeated lines may be real losses or wrong checks, and so may 200149587.

| seed | cause | a mend that is not in the release |
|---|---|---|
| 200022504 | An agent crashes when a pod's last machine drains and no spare suits it: `least_loaded` has nobody to choose. | A seat that nobody can take stays. The seed passed. |
| 200008886 | By reading, workers print up to the named line while the stop settles for an earlier one. | The stop always follows the named line. The seed passed. |
| 200005522 | A sick machine that was seated as a last resort halts the job before the evicted ones return. | It waits as a stranded pod does. The seed passed. |
| 200006207, 200094998 | After a cut a call to the store waits 4 s, by a stale lag. Calls also try dead envoys. | Use the present lag, and skip dead ways. These passed, but 200263393 did not. |
| 200014763, 200119083 | A check forgets first voters that never had a record, and the model lets a stranded pod's evicted machines stay away. | Both changed. The seeds passed. |
| 200263364, 200265821, 200288411 | A hang in pods of over 16 seats. A survivor's old sum stands in for a mate that replays, so another runs ahead and drops what that one needs. | Keeping rounds up to the horizon mended one of three. Survivors with children should forget their sums: not run. |
| 200195129 | A hang. A seat outlasts a rollback to an earlier save than it started from. | Rounds before its start are unrepeatable: not run. |
| 200337036 | A hang. Nobody notices a broken link under a wait for causes. | Ask the root for a pulse: not run. |

A seed that passes after a change is weak evidence, since its schedule may have shifted. 200149587 passed with no mend at all.

### Traced since

| seed | finding |
|---|---|
| 200149587 | [A bug](bugs/finished-job-hides-the-only-record-of-a-saved-one.md), mended. |
| 200940775 | [A bug](bugs/drained-machine-leaves-with-a-neighbours-third-copy.md), mended. |
| 200008886 | [A bug](bugs/stop-settles-for-a-line-before-printed-ones.md), mended. |
| the nine segmentation faults | Mended as above, with `NextView.LeavesALastMachineItsSeatsIfNobodyCanTakeThem`. |
| 200953348 | A wrong check. The only disk with a former seat's file stayed away, and the check took a regrouped seat of the same number for it. It now tells numbers of seats apart. |
| 200780686, 200869690, 200949995 | A wrong check. Each resume had only a shorter cause log than its records marked, and gave the notice that its lines replace the earlier ones. Only the simulator knew that no line rested on the lost part. The check now allows that, with the notice, if no seated disk or archive reaches the mark. |
| 200773028 | No bug, but it still fails. A cut-off leader named a pod's save in an event, and the pod then lost two of its three machines. The third rebuilt it from the start, with the right result, where the check asks for a halt. The guarantees say "promise 5, unless the pod can still rebuild", and a halt would lose more. We left the check stricter than that. |
| 200558227 | A wrong check. An unprotected job that had observed gave the notice, and repeated its lines, as the manual says. Only the simulator knew that they came before the first value. The check now allows that, with the notice. |
| 200195129, 200590427, 200764356, 200856613 | [A bug](bugs/survivor-of-a-later-start-hangs-a-replay.md), mended. Only the third still reached it. |
| 200337036 | [A bug](bugs/wait-for-causes-hangs-on-a-broken-link.md), mended. |
| 200827651 | Still fails, by reading with no hang. A host with a dead disk is seated again as a last resort, and the check allows for only one wait of 30 s. |
| 200734138 | Still fails, by reading with no hang. A hung disk held the other workers for 6 s of the superstep, so the hung worker gets ten times that, and the check allows 45 s. |
| 200014763 | Still fails: [the first moment](one-chain.md#the-first-moment), twice in a row. |
| 200263393, 200346413, 200591059, 200642886, 200660022, 200794559 | Still halt. In those that we read, a cut or lost calls and a crash keep a pod from the store for most of a cut-off time of 6 s. [One cause](bugs/store-call-waits-by-a-stale-lag.md) is mended. |
| 200569931 | Still fails, and is not traced. |

One calm run on 448 real machines halted at its end, because the root asked one seat for a tally for 60 s. Reading the barrier and the links did not find the cause.

## Runs over all four ranges

From the seeds 300000000, 1300000000, 2300000000 and 1000300000000, and then from ten million higher.

| code | schedules | failed |
|---|---|---|
| `a0999044` | 39,600 | [a hang](bugs/hung-disk-promises-a-save-for-ever.md), since mended; [two keepers lost at the start](open-in-the-core.md#with-no-test); a read that waited |
| with those mends | 41,200 | four reads that waited |

All five waits were in the range whose arrays are [open on demand](bugs/read-of-an-array-on-demand-waits-for-its-crashed-owner.md). We did not trace them.

## A swap that overtakes drains

Seed 9129, one of the first 10,000, stopped for a drain within the promise. A leader proposed to swap a slow machine while the store was out. Then the leader and the only spare were drained,
which the simulator took for safe, since the pod had two other machines. The store came back and committed the swap, so one of those two left for a spare that was gone.

The stop, with a job save, is what [the manual](../docs/guarantees.md#time-limits) says of a drain that would leave one domain. Bringing the slow machine back did not help: it is kept out, and a drain takes no such spare.
The check still allows no halt. The simulator now adds a host when a swap leaves a pod fewer than two domains that are not being drained, as it does when a pod's last resort is drained.
A drain could instead take a machine that is kept out only for its slowness. We have not tried that.
