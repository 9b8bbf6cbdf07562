# Nothing is shown before its causes are on disk

**The problem.** Observed values lived in two machines' memory. A resume from disks observed afresh, and so could contradict lines and Zarr writes that people had
already seen: 150 printed observations added up to 65,156, and the result was 66,595. Release 0.3.0 patched each symptom. A job that observed printed all
lines since its save again, and a store kept copies of old writes to go back to. Both still left a reader with something that was not true.

The flood sets the limits. Every stencil observes its machines' speeds up to five times a second, on thousands of machines. No step may wait for a disk, no line may lag by
minutes, and a resume on another number of machines must work.

## Options

| option | verdict |
|---|---|
| Hold output until a job save. | No new state. But job saves are 5 s to 2 minutes apart, and a save needs its lines printed first. A pod's own Zarr write cannot ask for one. |
| Let the stencil's speeds taint nothing. | This was the first plan, since fields do not depend on the cuts. It is not safe. A program can see its box, and the flood does: which ranks observe a vote while it writes results, and how many supersteps that takes, follow from the cuts. With fresh speeds and replayed votes, a value would reach the wrong call. |
| Each holder of a seat's log syncs it, and the root waits for all. | All transport exists. But every disk, and the archive for every seat, syncs for each batch of lines, and the slowest of 4,096 disks sets the lag. The planner would have to find every seat's log and cut them. |
| Carry values in the job's rounds, beside the lines. | The cut is consistent for free. But it is on the step path even if nothing is ever printed, it changes what halts write, and a write in a pod's loop has no job round to ride on. |
| Only compare a resume's lines with the old ones. | It finds a contradiction, and does not prevent it. |
| **When output waits, the root gathers all new values, and has them synced beside seat 0's job save.** | Built. Only it was built, so the other verdicts come from reading. |

## The design

1. **Taint.** Every letter says whether its sender may know an observed value. So the root knows before it has a round's lines, and a job that never observes does nothing more.
   The root's decisions would not do for that: they travel with heartbeats, and a line can overtake them.
2. **Poll.** While a line or a worker waits, the root asks down the leaders' tree. Each machine answers with its values and with how far its slowest worker is. It answers
   at once with what it has. A first design waited for a named round, and could deadlock on two pods that each waited to write.
3. **Cut.** A value goes into the log only if the other pods of its groups have been heard up to the rounds that it had passed. Otherwise a resume could replay an effect
   whose cause it observes afresh.
4. **Sync.** The log goes to the three machines that hold seat 0's job save, and to the archive, on a thread of its own. A resume needs one of those disks anyway.
5. **Replay.** The planner takes the longest log of the job's history (`first_mark.cpp`). It goes from its holder to the root, to the leaders, and to their members.

Seats now keep their values until a job save, and not only until a save in memory. So a new root needs no handover: it polls again.

The record has the last round that had lines. A resume skips only up to there, since an empty round may have lines once other values are observed. If no log
reaches that round, the resume says that it may differ and prints again, as 0.3.0 always did.

A program that fails would have lost its last lines, which were still waiting for the disks. So a failure waits up to 10 s for them. Nothing more that the machine's
workers say counts meanwhile, as the failure may be about an edited input.

## Zarr

The first member waits before it shows a frame, and for an array without frames also before it hides the old one. A write used to observe a byte, only to tell a replay from
a resume. That byte would now have been replayed in a resume too. The mark in the store names its run instead, and Zarr observes nothing.

A run that may differ drops later writes as it starts. Frames need no copy for that, only a shorter shape. An array without frames cannot go back, so it is absent until it is written.

Tried once with the flood on six machines: a save after 3 frames, a power cut after 6, and a resume, plain or with a longer `duration`. In both the store went back to 3 frames,
time axis included, and ended with the frames and the digest of an unbroken run.

## What it costs

A Python program of three workers on three machines of one host, with four cores, in which every rank observes in every superstep. Three runs of each release, in turn. The host was busy
with other work on other cores, and its disk syncs in about a millisecond, so a real disk or an archive adds its own sync to each lag.

| | 0.3.0 | now |
|---|---|---|
| a line every 100 ms: median lag from the observation to the reader | 1.3, 1.2, 1.2 ms | 2.7, 2.3, 2.4 ms |
| the same: worst lag | 54, 22, 5 ms | 13, 51, 28 ms |
| a line in each of 3,000 empty supersteps: time of a superstep | 0.77, 0.66, 0.75 ms | 0.65, 0.73, 0.68 ms |
| the same: median lag, since polls are 50 ms apart | 0.6, 0.6, 0.6 ms | 34, 34, 34 ms |
| the same: worst lag | 17, 41, 8 ms | 87, 75, 73 ms |
| a superstep with a Zarr frame of 600 cells | 10.7, 11.2, 10.5 ms | 21.7, 20.2, 20.1 ms |

So steps lose nothing that shows, and a frame costs 10 ms more. The flood prints only at its end, and without frames it polls only then.

The code grew, against the plan: about 1,450 lines more than it replaced, where 300 fewer with [the log of lines](one-log-of-lines.md) had been estimated. A closed cut for a pod's own
write, and the way back to the workers, were not in that estimate.

By arithmetic, and not measured: at 4,096 machines the stencil observes at most 120 bytes × 5 a second on each, or 2.5 MB/s. Each machine already receives as much in the census. If frames
are written throughout, the root and two more machines hold two minutes of that, 300 MB of values. A poll is one message to each machine, through its leader, at most every 205 ms.

## What is left

- A value that made the job fail can be replayed, if a line was printed after it. `--accept-changed-inputs` observes afresh.
- The log is as safe as seat 0's job save, and no safer. If all three disks are gone and a former holder's shorter log is there, no record may tell of the last second's lines and Zarr writes.
- Files that a program writes by itself, such as the flood's live tables, are not covered.

## What the simulator found

Its check is now the promise. When a line is printed, its causes must be on two disks or more and in the archive. A resume that has one of those must observe none of them afresh, and repeat
no line for that reason. A third of the ranks of a random program that observes also wait for their causes before each split boundary, as a Zarr write does. Two planted bugs show that the check bites.

The first 276 schedules had 33 failures. The one that was traced had a pod with more machines than seats: the leader polled machines that have no workers, and so the pod never seemed to get further.
The same mistake is the first row of the table in [observed-values.md](observed-values.md). With that mended, seeds up to 1,500 passed, and so did 3,000 schedules that favour power cuts, stops and lost pods.

## Restored disks

[An independent check](fault-campaigns.md#after-the-chain-of-records-and-the-cause-log) found two resumes that contradicted printed lines with no notice, and one that repeated all lines since the job save.
They had two causes. Between job saves only the root recorded the mark, and it also holds the log, so both went back together. And the planner passed over a log that no record named.

The first fix had three cases in which the log at hand does not explain all output:

- A record has a later line than the log. The voters now record the mark too, at most every 250 ms. They are at most 15 at any size, and a resume needs most of them.
- The last run needed a log although it was handed no values, and only its parent's log is here. That holds for Zarr writes too, which have no mark.
- There is a log of a later run, which no record names. The new run is numbered above it, so this is said once.

| option, judged by reading | verdict |
|---|---|
| Replay the forgotten run's log. | Nothing says what program or inputs it had, so its values could reach other calls. |
| Refuse, as for two histories. | The forgotten run has no save, so there is only one to choose. |
| The three holders record the mark. | It outlasts the root's disk, but goes back with the log when they are restored. |
| Every machine records it. | 4,096 syncs for each mark, perhaps on one shared file system. |
| The root raises `output.alike_since` once its own log counts. | It would cover all Zarr writes after a restore from an earlier run. But entries do not travel from the root to other disks. |

On six machines, one run each:

| | before | now |
|---|---|---|
| all three holders restored | 156 lines contradicted, with no notice | 144 replaced, with the notice |
| a backup copied over `--dir` | 150 contradicted, with no notice | 150 replaced, with the notice |
| the root's disk lost in a power cut | 288 repeated, or 48 supersteps | 48 repeated, or 8 supersteps |

The first draft let the voters record every mark. But lines that the root keeps for an absent launcher count as printed, and with its disk lost they would no longer have come again.
So once a run has kept a line without an archive, the voters record the mark only when they write a record anyway, as all machines did before.

### One mark for all output

Those cases left two holes, since each inferred what no disk said. Zarr writes had no mark, so holders that were restored from a run whose values had been handed on looked whole.
And a log counted as forgotten only if its run's number was above the record's. A backup that is copied over another, which was restored and run, has the same number.

Now the disks say it. A log names its **author**, the last run that added to it. Its **mark** is the author and the log's length. The root's decisions carry the mark of what all holders
have synced, and the root and the voters record it as `output.causes`, at the pace of the mark of lines. A resume is like the last run only if its history accounts for all that any disk tells of:

- the log at hand reaches the recorded mark (`falls_short`), and
- every log with values beyond the save has an author in that history (`rival_authors`). A failed start only copies its parent's log, so it has the parent as author and is no rival.

A run that differs lists the rivals that it has seen, so each is told of once. Three more things follow from the rule. Voters record this mark also while lines are only kept, and leave the mark of lines as it was.
An unprotected job marks its Zarr writes, and not only its lines, which no test covers. And the special case for a run that began from a halt is gone.

Making output wait for the voters' records would close the last second too. It would put up to 15 more disks and a trip through the leaders' tree before each line and frame, to guard against
a backup of three disks that was made in that very second. We left it, and the manual says so.
