# Notes beside an MPI program's files

## The problem

[A replay writes each change once](files-of-an-image.md) because its receipt is an observed value. That leaves two questions. Has the disk that a replay sees had the change?
And what must a resume take back that drops the observed values, as with `--accept-changed-inputs`? Without an answer to the second, such a resume doubled appends and counted twice, with status 0.

The first design answered the first question by five signs: the boot, the mount namespace, a folder's inode, a file's inode and time stamp, and an identity in the starting folder.
For the second it kept, in the starting folder, each file's size or its content up to 1 MiB. A second reading found five ways to a wrong file, and tests then showed each:

| case | what went wrong |
|---|---|
| the starting folder is not shared, or not writable | the notes were elsewhere or nowhere, so appends doubled, and one of several equal lines was lost |
| files on another file system, after a reboot | no sign held, so renamed files were made again |
| files over 1 MiB, and renamed folders | they were left as they were, with no notice |
| a snapshot that keeps inodes, or a log that the user removes | every sign held, and the changes were missing |
| two open descriptors of one file, by different paths | one did not see the other's held writes |

The first four have one cause: what was known of a file lay somewhere else than the file.

## Options

Only the last two were built.

| option | fails on |
|---|---|
| cut each file back to the size that the image knows | files that are first written after the save, and files with several writers |
| let each save look at the sizes | ranks save at different times, so one may see what another has appended since |
| refuse files that are newer than the save | it compares the clocks of hosts and servers, and refuses nearly every job with a log |
| a note in an extended attribute | NFS 3 has none, and it goes when the file does |
| keep the notes with the cause log | every overwritten byte would cross the network to three disks, and it still cannot tell a snapshot from the disk |
| an identity for each file system | the root of a mount can seldom be written, and a snapshot has the same one |
| notes in each file's own folder | every folder that the program makes, renames or zips would have them |
| notes in the starting folder | the table above |
| **notes in the nearest folder above the file, on its mount** | see the end |

## Choices within it

- **A disk has had a batch if its own notes say so.** Nothing else counts, so boots, inodes and mounts have no say. A snapshot takes the notes back with the files.
- **Notes are steps back, not states.** States need no order, but cannot say that a folder was renamed. Steps are taken last first, and struck out one by one, so a fault in between does no harm.
- **The order needs no lock.** A rank takes a turn, by growing one file, after it has looked and before it changes anything. Two ranks get equal turns only if neither saw the other's change.
  Supersteps cannot order ranks that all empty one file at once, and a lock would make all wait for a frozen rank.
- **Any size is kept.** We had turned down hard links because a large restart file would fill the disk. But notes are now trimmed at saves, and not at the next write, so the old file lives only for two job saves.
  A file that is newer than the last save is not kept at all. If the disk is full, the job goes on without the copy, and only a resume that needs it is refused.
- **The planner names the timeline.** A run with no observed values to replay begins a new one, and the image knows where each earlier one was left. So any host can tell an abandoned note, also one that returns runs later.
  The first design inferred that from its own lock file.
- **An append in doubt is found by parsing.** Each rank notes the size and digest of its text first, and its offset afterwards. A search for the text took `1` for the end of another rank's `11`.
- **A new process replaces its rank's file of notes.** A frozen predecessor finds that at its next sync, and ends itself, so it cannot append a second time when it wakes.
- **The last observed value says that all is written.** Notes go only once that is safe. Otherwise a crash at the very end would take the clean folder for a new disk.
- **Nothing is deleted.** The end of a file may be a person's, so it is set aside.
- **A command is refused by name,** even `mkdir -p`, since nothing tells it from `cat part >> all`.

A batch costs two syncs of the notes, and one more if it has a step back.
500 rounds of `tests/mpi/programs/ledger.c`, which does nothing but write, took 9.4, 9.2 and 9.6 s on three machines. With the first design they took 7.8, 8.1 and 9.0 s.

## What random programs found

`tests/mpi/programs/shuffle.c` edits, renames and removes files of over 1 MiB and their folders. It ran through kills, crashes and both kinds of resume.

- A rank that had read another's large file could not replay once that file had changed. Reads of any file that is newer than the notes are now kept whole, and not as a digest.
- A step back moved a folder with notes of its own, and later steps looked in the old place. The work now begins again after such a step.
- A file that the user copied to a new disk, without its notes, already had the batch that was under way. Such a batch is now in doubt.
- An empty file may take the place of one that is lost for good. In 1 of 20 runs a rank took for that what another was just putting back, and lines were lost. It now counts only after a refusal that named it.

## The job's record names the notes

Notes beside the files cannot tell of their own absence. Four cases ended with status 0 and files from an abandoned timeline, and `tests/mpi/test_mpi_traces.py` showed each:
a folder that was first used after the save, with the starting folder on a lost disk; notes that the user deleted; a command noted only on an absent host; and a crash amid the final removal of the notes.

| option | verdict |
|---|---|
| a job save before a folder's first use | a worker cannot ask for one, it would cost a save of all ranks, and `--accept-older-save` goes behind it |
| a list in each machine's folder of the job | it is lost with the same host as the notes |
| put the notes themselves into the cause log | turned down above, for their size |
| **a *trace* of each batch as an observed value, which the planner keeps when it drops the log** | built. A batch already waits for its causes, so it costs no further sync |

The record keeps one trace for each notebook, the last, so its size does not grow with the run or with ranks that share a folder. The rank that left it must find that notebook, or the resume is refused.
Asking whether *any* rank finds it would refuse less often on unshared disks, but needs a boundary that the first execution did not have.
A lost disk and deleted notes look alike, so both are refused, although the first is often harmless. Notebooks are renamed before they are removed, so that half of one never passes for the whole.

A frozen process could append once more when it woke, if it had frozen between its last check and the append. It now holds a lock over both, which its successor waits for.
Waiting for the lock of the whole batch would have been simpler, but that covers the syncs, where a process that is paused at random mostly is.

Reading for this also showed that a resume from a halt's saves began a new timeline if it had no values to replay. Timelines part at a superstep of the job, and those saves lie elsewhere, so changes from before a save could have been taken back. Such a resume now stays on its timeline.

## What is left

- Under `--protect off` no observed value reaches a disk, so there are no traces. Nor has a backup of the job's folder the later ones.
- NFS takes a silent client's locks away. Nothing then stops a machine that wakes from finishing its write.
- A closed file that the user deletes between two runs is absent to all ranks but its writer. We count that as the user's change: an unbroken run would see the same.
- A host that has a folder as part of its own disk, while others mount only that folder, keeps its notes out of their sight. They refuse to go on with those files.
- A file that several ranks write on an unshared disk is lost with that disk, and the job fails by name. Each rank could bring its own lines, but nothing stops one from appending before another has done so.
- No test has met NFS, or a real power cut.
