# Checking the promises from outside

`tests/promises/` is written from the docs alone. [fault-campaigns.md](fault-campaigns.md#the-independent-check) gives its
latest runs. In about 150 earlier histories, no read or write was wrong.

## What it found in the runtime

| seeds | found | now |
|---|---|---|
| `test_promises.py` at `23fb24d` | A pod's first machine froze just as a save completed, and the pod began again from the save before | [a save is reported later](reporting-a-line.md) |
| 21005, 21015 | All disks of a job of one pod were wiped. The halt still named a job save, and the job started anew | a halt names only what the disks have |
| 21702, 21801 | A refused resume, and a wrong status, while agents exited | fixed in `a373899` |
| 52011, on real machines | After a crash in every pod, the slowest pod took 3.3 s to go on | requests no longer die with the store's leader, and pods choose different spares |
| 31002 | A worker whose halos all came from its own machine ran past the save of a move, and so repeated a finished step | fixed in `ef5fa2a` |
| 52103, 52104, on real machines | A one-way cut between odd and even machines got some evicted alive. They went back to joining, missed the halt, and still waited two minutes later | fixed in `728e68c`. In 53001, two such machines exited 15 s after their eviction. Only one of two such cuts evicted anybody |
| 53001, on real machines | Beside crashes in 11 pods, pod 0 stood still for 0.94 s. One read of a dead machine's cells took 0.4 s, and the next step's reads up to 0.6 s, whoever owned the cells | The store's four threads starved the workers on its one-core keepers. [Reproduced and fixed](recovery.md#a-pod-that-was-not-hit-stood-still) on one host |
| 41006 | In a cut, one pod of a program that observes saved by itself and dropped the last common line. The halt named superstep 2, and the resume began at 0 | fixed in `e41a47b` |
| the ripple in `test_promises.py` | With a job save at every superstep, a pod on two machines left two spares standing for 13 s. `b48aecc` did so in one of two tries | fixed in `41ab2d6` |

## Stencils, observed values and moving layouts

No oracle can know a random observation beforehand. So the shifter records what it observed, and the oracle is run with the last
value of each turn. A replay that observed again after others had used the value would leave their records wrong. The ripple
sleeps in its kernel, which makes a run long while NumPy's answer stays cheap. The forecast cannot, and its scalar loop takes most of a
history's time. In the one scenario that was traced, 41016, the chosen step went back seven times.

All ran on 7 cores of a 32-core host, mostly three or four jobs at once, at loads of 57 to 209. Of 77 histories, with 679,000 records and 759 crashes,
none had a wrong read, digest, file or frame.

| commit | seeds | histories | crashes | resumes | broke a check |
|---|---|---|---|---|---|
| `60350f4` | 1, 2, 41001 to 41016 | 18 | 274 | 39 | 41006, 41016 |
| `7d5eb8d` | 42109, 42200, 42301 to 42309 | 11 | 87 | 20 | 42200 |
| `832cd2b` | 41006, 42008, 43007 to 43112 | 19 | 127 | 42 | 43042 |
| `6eb3ec1`, with default saves | 44002 to 44051 | 12 | 141 | 14 | |
| `06d9e51` | 45001 to 45007 | 7 | 60 | 8 | |
| `c3a173e` | below | 10 | 70 | 13 | 46003 |

The last ten, where "all pods" is `--plan crashes_at_a_save crashes_in_a_replay lose_one_in_every_pod stop`:

| seed | `--program` | `--kind` | faults |
|---|---|---|---|
| 46001, 46006 | `flood`, `shifter` | `small` | all pods |
| 46002 | `flood` | `cuts` | `--plan long_cut freeze` |
| 46003 | `shifter` | `cuts` | `--plan long_cut kill_worker one_way_cut` |
| 46004 | `ripple` | `deep` | all pods |
| 46005, 46007, 46010 | `ripple` | `disks`, `slow`, `flat` | `--faults` 3, 2 and 5 |
| 46008, 46009 | `tiler`, `recorder` | `crowded`, `tight` | `--faults 4` |

- In 41016 and 46003 a live machine was evicted, which broke `rollbacks`. In 42200 a pod stood for 0.8 s beside a crash, which broke `progress`.
  A first try of 42008 halted by itself as it resumed, with a pod silent for 8 s, and is not counted. All four had a namespace
  for each machine, and a load near 200 or as many runnable tasks. But sleepers woke under 0.2 s late around the evictions and the halt, so
  the host was not shown to be the cause. 42008 held at half that load.
  A later reading of their records found one thing in common: the machine that was evicted, that gave up on a link, or whose pod was being read, was a keeper each time.
  A sleeper shows how late a thread wakes, not what share of a core a busy one gets, and a keeper's agent shares its cores with the store's four threads.
  That fits [the stall of 53001](recovery.md#a-pod-that-was-not-hit-stood-still), but was not shown. The kernel's input queues had dropped nothing.
- 43042 printed again the 24 lines of the last 0.2 s before a power cut, which promise 3 allows. It holds without them.
- 45002 and 45006 finished before their last fault, and were checked as they stood. 41008 and 41011 waited for a pod's own save, which a stencil
  then never took, and are not counted.
- With the default `cell_time`, the boxes of small three-dimensional ripples never moved. The seed now varies the plan.

## Relays, other machines and the daily cycle

The driver gained resumes on other numbers of machines, a resume on both sides of a cut, a fleet wide enough for relays, and a forecast that starts
hot while its river is rewritten about once a second. No oracle can know when an update is taken, so the scalar loop repeats the job's own
`forcing_used.csv`. [The runs](fault-campaigns.md#with-relays-voters-and-live-forecasts) had no wrong read, digest, file, frame or row.

- **Blank machines began again beside a resume** (63012). The three `--join` hosts of one side had only ever been spares. They drew up a plan from
  superstep 0, under a second before two machines with saves joined them. Those two refused, the other side resumed, and the next resume of all
  lost nothing. But the first lines were printed again. This is [a known limit](simulator.md#what-it-found-that-we-left), and the driver now makes
  machines with a record the `--join` hosts.
- **Both sides began again, and one won whole** (66001). The power went before the first job save, so both had the right to. Each observed its own values, and
  saved superstep 11 under the same run number. When the disks met, every later read was right for one side's values, which is what
  [a job of its own](resume-majority.md#beginning-again) is for. The checker knows only one job, so this took removing the other side's records by hand.
- **A pod on two machines passes the memory bound.** `hoarder update 64`, as 2x3 with a budget of 192 MiB, may take 572 MiB, and took 560 with no fault.
  When a crash left a pod without a spare, the machine that took the ranks had 763 to 785 MiB, and the next highest 671 to 693. In the one run that named it,
  the other survivor had 629. It holds all copies then, and the manual now says so.
- **Live keepers were evicted** in 63009, 63010 and 64002, 3 to 5 s after a start or a resume, with over 200 runnable tasks on 32 cores. In 63010 no sleeper
  woke even 0.1 s late at that time. We guessed that a keeper's agent waits for its disk, but a trace of a calm job showed no sync on its main thread between
  its start and its end. The cause is still not shown.
- The driver's own `polder status` calls are a load. With 42 machines beside 20 on nine cores, steps of 15 ms took 1.5 s, and 64002 never reached its first fault.

## Where the checker was wrong

| seeds | mistake | lesson |
|---|---|---|
| 52060, 52071 | `saved` failed on steps that ran once. Clocks were up to 0.23 s apart, and 0.1 s was allowed | Measure clocks all through a run. A skew that is widened after the fact proves little |
| 52011 | `isolation` could not accept a hand-back, because a power cut had taken its events | Copy events as they come, and once more before a disk is wiped |
| 21702 | `isolation` counted the rest of a replay against a move in the middle of it | Judge a move by where the rank had been, not by how far it had ever come |
| none | That correction counted repeated steps. So a rank could go far back, run one step, and pass the rest off as a second move | Compare positions. A loosened check needs a doctored history at its new edge |
| 31027 | `detection` waited for a status to unlist a machine that a swap had already unseated | Seats are recorded only when they change |
| 32013 | A swap's worker took 0.28 s to start, and was put down to a rollback 0.22 s after that | The nearest event may be a later one |
| 32019 | `progress` blamed a crash for a wait of 0.72 s inside a pod's loop. One worker had passed a job boundary of closed arrays, at which the rest of its pod waited for the damaged one | A pod is in a loop only once all its members are |
| 52103 | `endings` excused two machines that had crashed and come back | A crash excuses only the start before it |
| none | The corrections for 31027, 32013 and 32019 were right, but each excused too much: a status that never unlists a machine that left, any number of starts after one restart, and a loop's first read that waits for a dead machine | A record is written after its reads, so a late member may be a stalled read. The narrowed checks give the 30 histories of `ab14401` the same verdicts |
| 33010 | `resumes` let only a machine that was cut off name an older save. One that is swapped out just before a `stop` also misses the halt, and the docs had named only evictions | A swap ends in the same return as an eviction, and meets it on one host |
| 21011 | `progress` blamed a crash for a gap of 0.73 s. On that host, 14% of steps far from any fault stood as long | `host.py` logs the host's own stalls |

`output` is stricter than promise 3, and seeds 20016, 21601, 31033 and 61002 broke only that: the last lines were printed again after
the machine that prints was lost or lost power.

Seeds draw other faults whenever the driver gains one, so an old seed needs its old commit.

## Aiming faults

- A partition took up to 3.4 s to reach all of 52 machines. For a crash in every pod at one instant, freeze the
  victims by their own clocks first, and then cut them off and take their power.
- Give the victims one absolute time. Rounding each one's own clock up to 5 s split the crashes of 53001 into two groups.
- Read the seats of each job before choosing victims. They differed between jobs on the same machines, and 53003 lost two in one pod.
- A swap shows only once its view is installed, and the pod steps again about 60 ms later. A silent crash stays
  unnoticed for 0.7 s, so one at a guessed time can still land in the save before it.
- A destroyed machine takes its last records with it. Freeze it, and fetch them first.
