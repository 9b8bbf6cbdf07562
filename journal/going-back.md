# All pods go back where one pod's replay cannot be shown to be exact

## The problem

[A replay leaves out what another pod has changed later](replayed-changes.md), as far as the agent hears of both changes and can note them. Where it could not, Polder assumed that all was well, or failed the job:

| case | before |
|---|---|
| either pod writes through a mapping or a stream of C | status 0 and the earlier superstep's bytes |
| a note could not be written | the same, after a hint |
| a note rests on an observed value that a crash has lost | the same |
| an input's edit was undone between two checks | status 0 and a wrong result |
| a replay reads a version that is gone, or another pod changes a file in the middle of its repeat | status 1. The message told the user to resume, which then gave the right files |

The last row showed the way. A resume from one line repeats every change in its order, whoever writes and however. A prototype that halted on the first and fourth case gave the right bytes under `--resume-attempts 1`.

## Options

| option | verdict |
|---|---|
| hear every write, by FUSE, an overlay or seccomp | On paper. The first two need user namespaces, which many clusters forbid, and the third sees no store into a mapping. |
| refuse a mapping that two pods share | On paper. It breaks the common and right program in which each rank maps its own part. |
| roll back only the pods that write the file | On paper. They need a line that all of them still hold, and the others' logs back to it. |
| go back to the newest line in memory | On paper. It would lose less, but needs a second way to recover, beside the resume that all fault tests already use. |
| halt, and leave the resume to `--resume-attempts` | The prototype. Under default settings one crash ends the job. Its resume could also start from the halt's own saves, where the same pod is behind again. |
| **a halt that resumes by itself, from lines only** | Chosen. |

It gives up promise 4 for promise 5 in those cases. The event and the manual say so.

## How it works

Any part of the agent throws `MustGoBack`. The machine then proposes a halt with `times_back` set, and each machine records that in the entry `files.went_back`. The planner takes no pod's own save from a run with that entry.
That also holds if the run began with a halt's saves, which is why it is not enough that this halt writes none. A launcher, or an agent that has none, starts the next run at once.

**Unheard edits.** The prototype looked at `/proc/self/maps` on arrival at the save. That missed a mapping which a superstep makes and drops while another pod holds the file, a replay that uses `pwrite` against another pod's mapping, and a pod that comes to the file later.
Now the preloaded library tells of the first use of a writable mapping or a stream of C, and the note keeps that. It cannot tell at `fopen`, as `std::fstream` opens that way and then uses `write`.
A replay watches each file that it has really opened again, for as long as it holds it. A file that every rank closes in each superstep keeps promise 4, through shadows. SQLite's shared memory is left out, as going back would repeat all pods' inserts and not only one's.

**Missing notes.** The notes cannot tell that one of them is missing. So the machine says it in its report, before the round that follows the change. The root takes all pods back once it knows of that and of any replay in this run.

**Lost values.** A worker that has started again tells its agent before it first observes afresh. If its pod had been further, and had added to a file that others write too, the notes are outdated. The next run trusts none of them.
Our first design judged later, when a replay met a note that rested on any observed value. That would also have fired at each third crash between two saves, and doubled rows that are right today.

The same holds for the first fresh value of a resumed run, if any pod of an earlier run had added to such a file beyond that place. We took this for a flaw of rollbacks only. But a rank that merely received the value in a message trusted its old note as well, and kept the old bytes.
To distrust earlier runs in every job that observes would have spared the going back, but would rewrite logs at each resume, also where all values are replayed.

**No loop.** A run from a line replays nothing, so only a new fault leads to the next time. But a worker that always crashes is such a fault, and each run forgets the deaths of the last.
So the entry counts the times since a new job save. The fifth is an ordinary halt, or a failure if a worker had died. After the first, job saves come as often as lines, so that frequent crashes still let the job advance.

## What testing found

- Over ssh and under Slurm the next run refused to start, since the host whose loss had caused it did not answer and no job save existed yet. Such a run now begins with the hosts that answer, and waits only for stragglers.
- Each machine of the pod found the same cause and logged the event. The reason now names its finder.

## Costs

A program whose pods map separate parts of one file stays right, but loses promise 4, also in a drain. A calm job asks its agent once more for each mapping and each stream of C that writes in place, and once for its first observed value.

A rank's own log is put back as the save had it, and one of several ranks is [cut by its book](shared-logs.md).

## Appends behind closed boundaries

A boundary at which all arrays are closed waits only for a worker's neighbours. So two distant ranks that append to one file in different supersteps do so in the order of the clock, with no fault at all. Going back cannot help, as the resume has the same race.

| attempt | result |
|---|---|
| wait before an append until all ranks have passed the last boundary | It must hold for every append, to a rank's own log too: the rank that is ahead cannot know that another is about to append for the first time. That makes every such boundary an open one, which the program can already ask for. |
| wait only once the notes show a second writer | The second writer's first append still races. |
| fail when a lagging rank finds a later rank's note | It would fire by the clock, at any hour of a run, and no resume could mend the log. With eight ranks on a busy host, 424 and 608 of 1,600 rows came after a later superstep's when all appended, and 35 and 25 of 200 when they took turns. The notes cannot tell the first program, whose order is loose anyway, from the second. |
| refuse every shared log in a job with closed boundaries | It breaks logs whose order does not matter, which work today. |

So this lies outside the contract. A closed boundary promises no order between ranks that exchange nothing, and a program whose file depends on that order is not deterministic, which breaks the second rule. Any collective or open array at that boundary gives the order.
