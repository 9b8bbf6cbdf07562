# Fault campaigns and recorded histories

Runs that tested [the guarantees](../docs/guarantees.md), with their commits and seeds.

## Long campaigns

    python3 -m pytest -rP tests/faults/test_campaigns.py -k random --random-runs 50
    python3 -m pytest -rP tests/faults/test_campaigns.py -k soak --soak-crashes 512
    python3 -m pytest -rP tests/faults/test_campaigns.py -k trace --fault-trace fault_trace.json  # up to 0.3.0. Now tests/faults/play_trace.py

Each figure is from one run of commit `d00a737` on a 32-core AMD EPYC host, which other work kept at a load
of about 100. The times are therefore rough.

**Random faults.** In 50 forecasts of shape 2x3, a worker was killed, a machine killed, or a machine
frozen and wiped. All 50 gave the serial loop's digest and gauges, and the other pod was never restarted.

**Soak.** One job of shape 8x3, on 24 machines and 8 spares, lost a machine in every pod 64 times. A
quarter of them froze. Recovery lasts from the fault until all pods are protected and the job is three
supersteps further. The output was right.

| median | first quarter | second | last |
|---|---|---|---|
| recovery, of which the longest took 4.6 s | 1.7 s | 2.0 s | 1.9 s |
| memory | 236 MiB | 240 MiB | 242 MiB |
| open files | 2,530 | 2,539 | 2,540 |
| saves on disk | 7.5 MiB | 7.5 MiB | 7.4 MiB |
| all on disk, of which only `events.jsonl` has no bound | 376 MiB | 377 MiB | 379 MiB |

**A real trace.** The record is `fault_trace.json` from
[InfiniteHBD-Trace](https://github.com/stepfun-ai/InfiniteHBD-Trace): 584 faults of 400 servers in 349
days. Each server is mapped to one of the 12 machines of a 4x3 job, which makes its bursts far denser
than they were. A fault kills the machine and leaves its disk. A minute takes a second, and a longer gap
lasts until the job is protected. All 584 were played in 269 s, with up to 14 in a burst. Sixteen
bursts hit one pod twice or more. The job halted and resumed by itself 7 times, and its output was right.

**While a machine is dead,** the longest gap between the 10 ms steps of another pod that read its cells
was 71 ms, and 83 ms in another middle group.

**A 2 TB array** with 100 MiB written took 552 MiB of memory on 7 machines and 305 MiB of disk.
About 500 MiB were sent, through three job saves and a crash.

## The independent check

[`tests/promises/`](../tests/promises/README.md) was written from the docs alone. It records every read, write and line of a job
under faults, and compares them with the documented semantics. Thirteen histories were recorded of commit `728e68c`. **In their 890,000
records, no read, write or printed line was wrong,** no saved superstep ran again, and every resume began at the last job save.
One history broke the checker's limit on how long a pod may stand still.

### On one host

    cd tests && python3 -m promises.campaign DIR --seed SEED --kind KIND

There was one history of each kind, on a 32-core AMD EPYC host at loads of up to 48. They held 70 crashes, 6 swaps of slow machines,
4 drains, 10 power cuts, 3 cuts and 25 resumes. All ten pass every check.

| seed | kind | seed | kind |
|---|---|---|---|
| 33001 | `small` | 33006 | `tight` |
| 33002 | `crowded` | 33007 | `lossy` |
| 33003 | `large` | 33008 | `cuts` |
| 33004 | `flat` | 33009 | `disks` |
| 33005 | `deep` | 33010 | `slow` |

Seed 33010 first failed `resumes`. A machine was swapped out 0.2 s before a halt, missed it, and named job save 60 where
the rest named 64. [Promise 5](../docs/guarantees.md#5-what-cannot-be-rebuilt-halts-at-the-last-job-save) allows that, and the checker was then
[changed to accept it](checking-from-outside.md#where-the-checker-was-wrong).

Stencils, forecasts, observed values and changing layouts were checked in the same way at `c3a173e`, in ten histories with 70 crashes
and 13 resumes, at loads of up to 97 ([seeds](checking-from-outside.md#stencils-observed-values-and-moving-layouts)).
No read, line, digest, result file or frame was wrong. In one, a live machine was evicted, which cost its pod a rollback.

### With relays, voters and live forecasts

These ran on 9 cores of a shared 32-core host, two to four at once. Most drew another number of machines at each resume.

| commit | seeds | load up to | histories | crashes | power cuts | resumes | broke a check |
|---|---|---|---|---|---|---|---|
| `13b9a71` | 61001 to 61014, 62001, 62002, 62007 | 255 | 16 | 78 | 15 | 30 | 61002, 61004 |
| `c9e17e0` | 63001 to 63015 | 214 | 15 | 100 | 19 | 34 | 63002, 63009, 63010, 63012 |
| `b04fdbc` | 64001 to 64016 | 168 | 15 | 121 | 21 | 30 | 64003 |
| `85f0d4b` | 65001 to 65012 | 113 | 12 | 90 | 10 | 18 | |
| `d317705` | 66001 to 66008 | 58 | 8 | 22 | 19 | 26 | 66001 |

- 61004, 63002, 63009 and 64003 broke `progress`, by gaps of 0.51 to 0.88 s, and in 63009 and 63010 a live keeper was evicted. All were at loads over 160.
  64002 never reached a fault, and is not counted. Nor is 61006, whose build lacked a library. The other six were run once more, on `b04fdbc` at loads of 59 to 112, and held.
- 61002 printed again 20 lines of 0.27 s before a power cut, which promise 3 allows.
- In 63012 and 66001, a side of a cut [began the job again](checking-from-outside.md#relays-other-machines-and-the-daily-cycle).

### On real machines

Three jobs of 96 workers ran on 48 one-core virtual machines and 4 spares, with `--cut-off-after 15`
([method](../tests/promises/README.md#on-real-machines)). Each machine paused for 200 ms about every 45 s. Clocks were up to
0.13 s from the reference, and the records were corrected for that and checked at `--skew 0.03`.

A crash was silent, and a few seconds later the machine returned with an empty disk. A power loss dropped unsynced writes.
In a one-way cut, the odd machines did not hear the even ones.

| seed | program | faults | verdict |
|---|---|---|---|
| 53001 | recorder, 16x6 | crashes in 11 pods at once, and 5 s later in the other five, the root included. A keeper's crash, a crash in a swap, a long one-way cut, a power loss everywhere | failed `progress` |
| 53003 | tiler, 4x4x6 | 16 crashes at once, two of them in one pod. A power loss everywhere, before the first job save | held, with a halt |
| 53004 | tiler, 16x6, all arrays closed | a crash in every pod at once, the root included. A long one-way cut | held |

- In 53001, pod 0 stood still for up to 0.94 s beside the 11 crashes, where the checker allows 0.5 s. It was reading other pods' cells.
  One read of a dead machine's took 0.4 s, and reads in the next step took up to 0.6 s, of live machines' too. [The store had starved its workers](recovery.md#a-pod-that-was-not-hit-stood-still).
  Pod 0's machines also keep the control store, which recorded 11 views meanwhile.
- In 53003, the two crashes in one pod were a mistake of aim, and the history failed `detection` until they were marked as more than
  a job must survive. The pod had lost both copies, so the job halted and began again.
- In 53004, the last pod rolled back 2.3 s after the crashes.
- In both one-way cuts, all 52 machines exited with 75 within about 18 s, and named the save that the resume used. Two of them,
  in 53001, had been evicted alive.

### On an earlier commit

Commit `ab14401` had more runs: 27 histories on one host, at loads of up to 203, and three on the same kind of real machines.
Those also had short cuts, a long cut both ways, a destroyed machine, and crashes of the spare and of a machine that stayed in a swap.
None of their 2.5 million records was wrong. Four histories failed:

| seeds | failed | |
|---|---|---|
| 32030, 32033, of kind `slow` | `progress` | Beside one crash in each, other pods stood still for up to 1.7 s. The host was stalling then: steps far from any fault took up to 4.9 s |
| 52103, 52104, on real machines | `endings` | In one-way cuts, five machines were evicted alive and never exited. `728e68c` fixed that |

## Seed 72001, on 52 real machines

At `d317705`, the recorder ran at `12x8` on 48 machines through 368 pauses, 50 crashes and 12 killed workers. A cut halted it, and it resumed on 36. A power loss of all followed, and it resumed on 48.
None of its 156,831 records was wrong, and no other pod was held up. **It did not reach its end:** the script's limit of 108 s for the last run ended it 44 turns short, while it was still stepping.
So the checks of endings, coverage and the last 456 lines failed. One rollback with no fault of its own came 0.06 s before the last event, as the machines were being killed.

## Near the end of the fixes

An independent checker, written by a model, held 94 histories with 1,149 faults against the promises at `a6fdce5`. It found no wrong read, lost line or resume
behind a reported save. Of nine more on an overloaded host, just before `1ec5e3d`, one had a line twice, with no loss of its printer near the first. Its seed
passed when run again, and its files were not kept, so the cause is unknown.

## After the chain of records and the cause log

An independent check at `fcd9667`, on four cores of a host at loads of up to 180.

**Campaigns,** seeds 91001 to 91008, 92001 to 92011 and 93001, of the kinds `small`, `flat`, `tight`, `cuts`, `disks` and `sides`, mostly with the shifter
and the ripple, which observe. 18 of the 20 kept every promise. Seed 91003 (`sides`, on one core) was still stepping at a limit of 240 s, and went unchecked.
Seed 92008 failed `endings`, because `polder` was relinked under it just as it resumed.

**As an operator,** under `--local`, with a program whose every line depends on random observed values. 22 drawn histories of up to ten runs each mixed
power cuts, stops during crashes and pauses, wiped, old and stray disks, restored backups and archives, `--resume-from`, and saves of 0.3.0.
About 25 more were written by hand, with `--start-over`, two jobs in a folder, and the death of each holder of the cause log in turn.
No finished run had a wrong total or a missing line, and no sound resume was refused. Two drawn histories passed the script's own limit for repeats, and ended there:
8 and 21 supersteps' lines came twice, with the same values, after a power cut on the busy disk.

| seen | |
|---|---|
| A resume that may differ printed other lines without saying so, if the mark of the last line was gone: with the disks that held the cause log, or under a copied backup | Fixed. Between job saves only the root recorded that mark, so the notice now needs no mark, unless the last run was stopped |
| Stop at 26, copy the folders, run to 54, cut the power, and put the copies of all three holders back. The resume contradicts 174 lines, with no notice | [Fixed](causes-on-disk.md#restored-disks): it says that it replaces them. Their old log reached the last line that the other disks knew of. With two holders put back, all values are replayed |
| The same with a copy of all folders laid over `--dir`, if the later run had no job save | Fixed likewise. It was taken for a plain restore, although the later run's logs lay there |
| If the root's disk is lost in a power cut, all lines since the last job save come again, with the same values: 294 here | As in 0.3.0, which repeated 276. Fixed: the voters record the mark too |

## Before 0.4.0, at `f3d51cc9`

**This is the last independent check, and it is not of the release's final code.** The check that was due after the last fixes
did not run, for lack of time. So it has not seen the order of changes to shared files (`ed99c1eb`), the naming of an MPI program's
notes (`7fdb101d`), or survivors that go on through a frame (`5fc72684`).

43 histories were begun, two to six at once on three cores of a shared host, at loads of 47 to 192. 28 kept every promise, 7 broke a
check, and 8 were never checked. The 35 that were checked had 578,989 records, 28,653 lines and 66 resumes. Their faults were 207 crashes,
28 power cuts, 27 machines cut off, 22 drains, 16 killed workers, 14 pauses, 12 stops and 9 sick machines. 26 machines returned
within a run, and 13 disks were emptied and 9 put back to an old copy. **No job that finished had a wrong read, line, frame or file. One forecast failed.**

Seeds from 94001 on used an extension of the checker that is not part of that commit, as did 90011 to 90021 for a forecast's
surge and, from 90016 on, for `--fill`, which repeats the faults. It adds:

- the kind `sick`: workers that crash, are killed or hang, and disks that are unwritable, full, dead or hung;
- the kind `returns`: machines that come back with their own, an old or an empty disk;
- the kind `unattended`: losses beyond promise 1, with `--resume-attempts` and one spare or none;
- the programs `lister` (ghosts, fetches, a periodic halo, the new collectives, `keep`, `end_loop`), `twin` (the same with Python's variables) and
  `courier` (MPI with files), and forecasts with a surge and structures.

### Held

| kind | seeds. The program was drawn where none is named |
|---|---|
| `small` | 90001 and 90018 ripple, 90002 flood, 90005, 90013 with `--resize`, 94101 lister, 94103 and 94204 courier, 94104 flood with a surge, 94105 twin |
| `crowded`, `deep`, `lossy` | 90007 ripple, 90015, 90012 ripple |
| `flat` | 90011, 94211 lister |
| `tight` | 90009, 90014 flood with a surge, 94207 lister |
| `cuts`, `sides` | 90003 and 90010 flood, 90006 |
| `disks` | 90004 and 90021 ripple, 94212 courier |
| `sick` | 94001 recorder, with all seven sicknesses, and 97210 ripple |
| `returns` | 94002 recorder |
| `unattended` | 94216 flood with a surge |

No history of the kinds `large` or `slow` held, and none of `wide` ran.

### Polder's faults

**90019, `small`, flood, 2x6: a forecast failed after faults that it must survive.** Pod 1 lost a machine, and its other two kept their state.
Three seconds later, one of those two was told to drain, and 0.3 s after that the other was killed. The pod went back to its superstep 53. A worker on
the first crash's replacement then ended the job with status 1: "a replay left other values in state 'stencil flood [0:97, 0:97] 1 4 0 true'".
That state is the stencil library's own. No sleeper on the host woke late. The cause is not known, and it was seen once.

**90008, `slow`, ripple, 2x2x3: the status calls a sound pod unprotected.** Under `--join`, a machine other than the root knows only pods 0 to 2 and its own.
The text of `polder status` leaves the others out, but `--json` lists them with `protected` false and `saved` 0. The driver waited four minutes for
pod 3, and injected nothing. The job then failed, rightly, because its program was linked again under it.

### The other failures

None of these was run again.

| seed | failed | evidence |
|---|---|---|
| 94003, `unattended` | `sides`, `isolation` | The new checker was wrong. It parted runs at the root's `plan` event, which other pods' views can precede, and did not expect a pod that resumed short of machines to hand seats back. Once both were mended, the same records held |
| 94203 `small`, 94214 `deep`, twin | `isolation` | Probably the checker: the twin noted its start only after its imports, in 94203 3 to 4 s after the rollback that caused it. The mended twin has not run |
| 90016 `large`, 90020 `cuts` | `progress` | 43 and 13 gaps of over 0.5 s beside a crash. Those that were read lasted up to 1.2 s. Loads were 192 and 152, but sleepers woke only 0.06 and 0.12 s late. So the load is the likely cause, and not a proven one |
| 94213, `returns`, shifter | `endings`, `output`, `coverage` | The driver gave up on a job whose pods all still stepped, at about 2 s a step. That began 90 s after the last fault, as sleepers began to wake up to 0.35 s late |
| 94202, `sick`, lister | not checked | Steps took up to 4 s, and were slow before any fault, with sleepers up to 0.42 s late. A hung worker was not ended within the driver's 60 s. Polder waits ten times the longest step, which may explain that |
| 90017, 94201, 94206, 94208, 95205 | not checked | Each was ended at a limit of 600 s |
| 94102, twin | not checked | A mistake in the new program |

It was a mistake to run more than two histories at once on three cores. It gave fewer verdicts, and doubtful ones.

## An independent record at `e468268c`

A model that had not seen the fixes wrote this campaign, whose scripts are not in the repository. It ran the forecast, stencils, arrays, MPI and files for twelve minutes, on seeds from 840000.
Five habits of its program of files were left out, since they had met bugs before. Of 83 seeds, 79 were right, through over 500 faults and 99 resumes.

| seed | outcome |
|---|---|
| 840008 | All results were right, but an empty draft, which the program renames, was left beside them. Stops, drains, crashes and changes of size came before. Not traced |
| 840044 | A host whose disk gave errors could not write `control/tls/authority.pem`. That halted a resume, and later made a host say that the finished job had halted. Not traced |
| 840025, 840046 | Forecasts on slow disks ran out of time, with no verdict |
