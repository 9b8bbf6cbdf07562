# One chain of runs

## The problem

Up to 0.3.0 a disk's record said how far its last run had got, and a resume worked out the job's past from all the records that it found. `choose_history` ranked rival
histories by their job saves, their voters and their random bits. `sum_of` then merged the records of all of them, losers included. Three fields (`starts`, `ancestors` and
`went_back_in`) and a guess about failure domains (`may_be_its_voters`) had each been added for one bug.

Independent testing kept finding more. After a restore, one disk of the abandoned work could [bring back its save with status 0, hide the restored one, or repeat 50 lines](bugs/two-histories-are-told-apart-wrongly.md),
and the fix for two such bugs had caused four of the five cases. The cause is that a restore and a resume that failed can leave the same disks. No ranking is right for both.

## The rule

Each run has one immutable link, which its plan makes and all its records hold. The link names the parent run, every run that the plan saw with its last job save, and the files that the run may use.
A run's id ends in the digest of its link, so the id in a file's label and in a child's link names that very content.

- A **tip** is a run that no link has seen up to its last job save. One tip is resumed. Two are refused and listed, and `--resume-from` chooses.
- The new link lists the runs that were given up as well, so the question is asked once, and their disks may join.
- Only the records of one run are ever combined, and only in fields that grow. The votes of all the job's disks count, as before.
- `recall` in `src/protocol/lifecycle/ownership.cpp` makes the choice, from records alone. The planner calls it, and so do the launchers for the disks that they can see.

## Options

| option | flaw |
|---|---|
| Rank the histories better | It is what 0.3.0 did. The disks do not hold the answer |
| Refuse only if two histories may differ, and else take the furthest | Needs a second judgement, which was wrong for modules, inputs and observed values. It also undoes a restore that was meant |
| A link for every job save, each with its parent's digest (the first design) | A disk from 10,000 saves ago can be placed only by all links since. At a save every 5 s that is 21,600 links in 30 hours, in a record that is written up to ten times a second |
| The digests of a save's files in its link | 4,096 digests through the root and into every record at each save. A file is already named by run, position and seat, and has its own checksums |
| A folder for each job on a disk | Ends the contest for a disk, but keeps the saves of every job that is never resumed, and changes the layout that scripts and backups know. Not built: a disk with another job's save still stays out |
| A link for each run, and its saves in the order of their supersteps (built) | A disk that has missed more than 1,024 runs cannot be placed, and counts as a second history |

A run has one control store, which orders its saves. So all that can fork is a start.

## What it took to get right

- **A failed start is no tip.** Otherwise every mistyped resume on a subset of the hosts would cost a refusal. A run that has neither printed nor saved gives way to any that has seen its *anchor*, the last
  ancestor that did.
- **But it stands for its anchor.** Its records may have replaced all of the anchor's. The first draft let it give way to any run that knew the anchor's id, and so a save at 60 would have yielded to a sibling that had seen that run only up to 10.
- **And its voters still count.** It may be alive on other machines, and only not have printed yet.
- **A link follows a run up to a job save, and not as a whole.** A backup that is taken while the job runs has the same run id as the work that is later given up.
- **A second mark was dropped.** We feared that a job save which one disk had recorded, and nobody had reported, would make needless second tips, and planned to compare reported saves only. But such a save has all its files,
  so the next run starts from it anyway. The simulator counts second tips that arise in spite of the voters, and found none in 16,000 schedules.
- **The planner may not see the second history.** It draws as soon as it has enough machines. In the first test on real processes the stray disk came a moment late and stayed out, and the job ran on the other history.
  Nothing was lost, but the choice was a race. Now a plan waits 3 s for any host that has called with a job save, and the launchers refuse by themselves if they can see both.
- **Files without a record.** A whole job save of a run that no record names is a tip too. Its label names the run's parent if no change was accepted, and then it simply goes on. That replaces `made_with`, a digest
  that knew nothing of modules and inputs.

## The first moment

Any record now demands most voters. A power cut before most of them have synced their first record therefore needs `--without-majority`. The simulator aims faults at that moment, and met it in 4 of 1,500 schedules.
On real disks the moment lasts for one sync. The guess that it replaces [let two jobs run](bugs/first-moment-cut-begins-a-second-job.md).

## The archive

The root's record names a job save in the archive only once it finds every seat's file there, and the save is reported only then. Blocking the disk's thread until the files come would
deadlock a root that has two seats, so the write answers with the shortfall, and the protocol asks again. Records tell of a stop from the moment that it is asked for. So the record that makes a stop's save count has the word too.

## Size

A record has 17 bytes for each earlier run on the wire, and at most 1,024 of them: under 20 KB after 1,089 resumes, however many saves there were. Only founders and voters offer that list. Every other machine offers
the last 8 runs, which is under 1 KB. A resume needs most voters, so the planner always has the whole.

## Earlier formats

They are translated as they are read, in `src/agent/disk/migration/`. Rewriting them once was the plan, but it would change a shared archive from many machines at once, and a launcher could not look at a folder without writing to it.
`record.interim` is still read, since 0.3.0 may have left one, but never written. An earlier release cannot run again on a folder that 0.4.0 has started on.

A run of format 2 does not say where it began, so all that it names counts as its own work. Two of them that have not seen each other are two tips, even if one only failed.

## The simulator

In a fifth of the schedules it takes backups at job saves. Once the job has finished it restores one, runs that until a power cut, and brings back the disks of a later backup.
`sim/check/histories.cpp` knows each plan's true descent, and never reads a link. It requires every job save on a seated machine to lie on the way to the plan's origin, unless the user has chosen.
A refusal for two histories is allowed only after a restore, a resume without a majority, or a run that most voters had not recorded. The plant `hidden-fork` makes links claim too much, and is caught.

As the work went on, 18,000 different schedules were run, and the user chose between two histories in 232 of them. One failed, in the check that a line's causes are on disks, which is no part of this design:
seed 22334 at `adebfcb0`, favouring power cut, stop, long cut, full disk, dead disk, crash of a pod and hung disk. At first the power was cut so early that few restored runs had printed, and only 1 schedule in 150 had two histories. Now 1 in 60 has.

## Lines

| | 0.3.0 | now |
|---|---|---|
| `src/protocol/lifecycle` | 1,936 | 2,353 |
| `src/agent/disk` | 1,380 | 1,642 |
| the launcher's adoption, survey, claims and notes | 1,241 | 1,268 |

A little of that is other work on those folders. We had hoped for 500 fewer lines. The launcher now leaves the choice of a history to `recall`, but it still decides by itself which `--dir` a disk belongs to,
and keeps its own list of discarded jobs. The ranking of different jobs in `ownership.cpp` has stayed too.
