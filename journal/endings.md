# An ending is committed first, and a halt writes what is in memory

## The ending

Seed 526498 halted a job whose work was done. The trace: the root told its spare of the finish, and a crash in every pod took the
root before it had told the store or its pod. The spare went home. A pod that was down to one machine then waited for it in vain.

Three earlier faults of this kind had each been met by one more way for the news to travel. Now a finding goes to the store, and
machines act only on what the store announces, or on a peer that has heard it. A finding that dies with its finder has had no effect,
and is found again. The relays of pod 0 no longer record an ending for others.

The store may be what has failed. So a halt is spread anyway after 1 s, and a finish after half the cut-off time. We weighed
letting such a machine exit alone. The loss of pod 0, which keeps the store, would then cost every other machine its whole cut-off.

## The halt

Eight of nine halts in trials went back behind `saved_in_memory`, although a cut loses no copy. No third copy can cross a cut, and no
root can count one. So each machine writes what it holds to its own disk, and the resume works out what fits.

| what a halt writes | verdict |
|---|---|
| The last line that counted | A pod that has saved by itself since has dropped that line |
| The same, and pods keep that line until the next counts | A third save in memory, where `heavy` allows two |
| The same, and a pod writes the line to its disk before it drops it | A synced write of every line, for a halt that may never come |
| Every save from the pod's base on, with its log (chosen) | Pods resume at different supersteps, as after one crash in every pod |

Only the last was built. Each file says where its log begins. The planner starts every pod at its newest whole save, and steps back any
whose log does not reach another's start. A job save is the case with no logs, so one search serves both.

- A line that this machine does not know to count is written too. Another pod may know, and have dropped the save before. It is
  written as a pod's own save, which is used only if the records show that its output was printed.
- The files of a resume come from one run, since two runs need not compute alike beyond their common start.
- A halt on a cluster cannot tell a cut from a lost pod. It names both supersteps.

A pod that has observed values would not send the same again, so no pod may resume ahead of it. The independent checker then saw a stencil's cut go back to the
job save (seed 41006): one pod had saved by itself during the cut, and dropped the line that the other was at. Observed values could go into the halt's files, but a machine
that was evicted unawares would write a shorter log under the same name. So in a job that observes, pods keep the last line that all have, at the price of a third save.

With that, "a halt is resumed where it said" could not stay. It had needed the root's last word in its record, and two guesses at whether
a root had been replaced. All three are gone, and a resume is promised at or after the save named.

The simulator now demands the last save in memory after a cut that lost nothing. Of 15,000 schedules from seed 10,000 that favoured
cuts, power cuts and lost disks, four failed. Two were the check's fault: it looked in memory for a start that was still on disks. In
two, the cut had got machines evicted alive, and they had left with their copies. [They now stay](evictions.md), and the check no longer excuses that.

## What a halt wrote is no job save yet

A resume named its start as the job save at once. What a halt wrote has two copies, both in one pod, so the loss of that pod would have
lost a save that the status called safe. The same went for files that were whole but never counted, and for the status of a halted local
job, which named whatever its disks had. The simulator took a run's start on trust. Without that trust, 28 of 600 schedules failed
(from seed 1, favouring long cuts, power cuts and lost pods).

| option | flaw |
|---|---|
| Never count the start, and take a new job save at once | That needs a job superstep, which may take an hour. Until then no pod could be called protected |
| Treat the start as a line that is being stored | It may be no line, and would have to stay in memory until it is on three disks |
| The root counts the start's files like any others (chosen) | One more mark: machines repair one save, while users are told of the one before |

The honest local status then showed that a stop under `--save-every job=1` left a later save whole but uncounted, so the resume began past the one that was named.
The root now begins none after the stop's own.
