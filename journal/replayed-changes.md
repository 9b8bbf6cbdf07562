# A replay and the files that other pods have changed

## The problem

Rank 3 writes a file in superstep 0, and rank 0, of another pod, writes it in superstep 1. Rank 3's pod crashes and replays. The job ended with status 0 and the bytes of superstep 0, in every release.
We found it by reading, while [survivors](survivors-everywhere.md) were extended. Appends, renames and removals had the same fault. So had the way back to a save: a program that creates a file before its loops emptied it at each restart, also in a resume.

## Options

All but the last were judged on paper.

| option | verdict |
|---|---|
| roll back every pod that has written the file | It breaks promise 4, and needs a line that all pods still hold. |
| one mark on each file, with the newest position that wrote it | Our first design, and wrong. Behind closed boundaries a pod runs ahead, so a later mark does not show that the replay's own write was ever made. Its part of a shared file would be dropped. |
| keep the marks in extended attributes | NFS before 4.2 has none, and a removed file loses its own. |
| keep them with the partner, or in the control store | Neither knows whether two hosts see the same folder. Inode numbers do not tell either, as hosts from one image have equal ones. |
| make every change only once, whoever else writes | The simplest rule, and free of races. But pod-mates that pass values through one file would read its last version in a replay, a file that a power cut has emptied would stay empty, and programs that count on a repeat would change. |
| a locked log for each name | A paused or dead host would hold the lock, and 4,096 writers of one file would queue for it in a calm job. |
| **each agent appends notes to a file of its own, on the mount that it changes** | Chosen. It needs no lock, a calm job seldom reads it, and a host sees the notes on exactly the files that it sees. |

## The rule

`src/files/changes/replay_policy.cpp` is its home. It needs two facts.

1. **The change was made.** A worker tells its agent when it leaves a stretch in which it has changed a file, before its round leaves. Only after that round can another pod's change follow.
2. **A later change stands.** That is one of another pod in this run, or any other rank's from before the save that it starts from.

If both hold, the change goes to a shadow. If only the second does, as on a new host's own disk, it goes there only if one of the two changes replaces the whole file.
So a replay's changes to a name are a diverted first part and a real rest, which is what a later save would have given.

Names that a rename has joined share one verdict. Otherwise a rotation would really remove `log.1`, and then not rename `log`. The same goes for all that is in a folder which the pod is yet to remove.
A worker that observes afresh may write other bytes than before, so nothing counts as made from then on.

The agent decides, and not the worker's [overlay](kept-variables.md#files-in-a-superstep-that-runs-again), since a replay may start processes.

## What independent testing added

The first rule looked only at other pods' later changes. Testing by a model broke it in over a dozen ways, which bugs/ has one by one. They came to five additions:

| addition | in `ReplayPolicy` |
|---|---|
| On the way back, the worker's own saved changes stand too. | `is_saved` |
| A file's last change is not repeated while the file still shows it. | `is_still_shown` |
| The pod's own rename or removal carries off what others had written. | `is_overtaken`, `shares_fate_of_folder` |
| A rename that will be made again is first taken back, if nothing would write its source again. | `renames_to_undo` |
| Files and notes are synced before a save. | |

We again weighed making every change only once. It would break pod-mates that pass values through one name, and static tools that read a scratch file, so a pod's own files with several versions are still written again.
The host of an MPI program had passed through this rule by oversight, on top of its own. It now says that it keeps its own order.

## The policy as a pure function

`ReplayPolicy` is given the notes and three facts on a file, and does no I/O. `replay_policy_test.cpp` draws programs of six ranks that replace, remove, rename, append and edit, crashes their pods at random, and compares the files with a serial run.
Without the policy, most such runs are wrong. With it, the first 10,000 found [two ways to double a row](bugs/replay-doubles-a-row-of-a-log-that-was-emptied.md) that no test with processes had.
The test notes changes as the agent does, but by code of its own, and it has no way back and no resume.

## The race that is left

A replay finds no later note and opens the file. Another pod then makes its first change. Only a lock could prevent that. But each note comes before its change, so the agent reads the notes again once the replay has closed the file, and [takes all pods back](going-back.md) if a later one has come.
We first meant to look at the next boundary. That would have failed a right job whenever the other pod wrote during a long superstep, so the agent looks every 5 ms.

## Survivors

We had expected this to replace the rule that a replay's write takes the pod's survivors back. It does not: that rule also covers mates that read the file, or hold it open.
But Zarr stores and a forecast's results go through drafts, and already bear a replay beside pods that go on. They now get no notes, and no longer take survivors back.
At first a forecast with frames still kept no survivor in eight crashes: we had overlooked the pieces of shared chunks, and those runs had no save behind the making of their folders. With both mended, it kept both survivors in each of six, with the calm digest and frames.

## Checks and costs

Six ranks in two pods overwrote, renamed, removed and edited six files at random for 40 supersteps, and read their changes back, through three crashes at random moments. All 32 such runs left the files of a serial model.

One Python worker wrote new files of 100 bytes to ext4, on a host with a load of 60 on 32 cores. The runs took turns.

| µs | `de916ea8` | with notes |
|---|---|---|
| a superstep without a file | 10, 9, 10 | 10, 8, 8 |
| a superstep with one | 655, 329, 315 | 930, 827, 857 |
| each of 1,000 files in one superstep | 156, 254, 310 | 371, 223, 374 |

So a superstep that changes a file costs 0.3 to 0.5 ms more, for two appends and one more question to the agent. That misses our aim of no cost. A forecast notes about 20 names as it starts, and none for a frame's chunks.

## What is left

- [A pod-mate cannot list a shadow](bugs/replay-cannot-enter-list-or-share-its-shadows.md).
- A rename is not taken back if its source's name is used again, as in a rotation. An open shadow does not follow such a rename either. Both are from reading.
- Notes that a user has deleted are not missed, and saves of 0.4.0 have none. The way back then writes every file again, as 0.4.0 did.
- The C library's `glob` and `fdopendir` list a real folder without the shadows in it.
- A worker that has started again reads all agents' files in a notebook, at its first change there. If each of 4,096 machines writes plain files to one mount, a resume thus opens 16 million. Merging them as a run ends would mend that.
- None of this has run on NFS. It relies only on a closed file being visible to the next opening, and on a listing showing a file that was closed before it began.
