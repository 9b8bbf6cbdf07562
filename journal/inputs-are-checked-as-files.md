# Inputs are checked as files, whoever reads them

[Foreign changes](foreign-changes.md) has since lifted the bound of 512 descriptors.

## The problem

0.3.0 guarded a large input by watching its readers, and an argument's presence by counting how often a program asked. Seven entries
in `bugs/` ended in "still open" or "limit", each a wrong answer with status 0, and four were expected failures:

| mechanism | what got past it |
|---|---|
| a search of `/proc` for the descriptors and mappings of the opener and its children | a file that was only mapped, edited and deleted; a reader whose parent had ended |
| a socket that the worker kept until its `open` had returned | a worker with one free descriptor |
| leases and inotify, for stores through a mapping on tmpfs | another user's file; the unread rest of a folder |
| a stand-in at a restarted worker's first two looks, and none once a process had looked three times | three looks in a row; a late file at the second look; `isdir`; `lexists` |

Each fix had added a case, since each mechanism tried to find out something that the agent cannot know: who still reads, and whether a look is a wait.

## Files: the agent keeps its own descriptor

The agent opens each input that it does not serve from a copy, digests it through that descriptor, and keeps it for the run
(`src/files/inputs/files/held_files.hpp`). Before a line, a save or the finish it compares stamps, and digests again what has another.
The price is a break: an edit in place now fails the job even if every worker has closed the file. The next crash would have failed it anyway.

**How many descriptors.** A machine may open thousands of tiles or chunks.

| option | why not |
|---|---|
| one for each file | unbounded, and each printed line would wait for a `stat` of every file ever opened |
| inotify, which follows an inode with no descriptor | it hears nothing of another host's write on NFS, and watches are limited for each user |
| a write lease, to learn that nobody has the file open | only the owner gets one, and a second agent on the host looks like a reader |
| **512 for each role, and the rest by name** | chosen. Lines check only the former, and saves check all |

The first plan was to check the rest only at job saves. But a failing job writes its pods' saves to disk too, and a resume uses them.
So every save counts. A file that is checked by name needs its time of birth, since ext4 gives a deleted file's inode to the next one, and a
feed that deletes and writes anew would look like an edit in place. Tiles that are only declared get no descriptor, since every machine declares all of a mosaic.

**tmpfs.** A store through a mapping leaves no stamp there, so such a file is read again for each save and the finish. That is dearer than the lease
was, which read nothing while there was no writer, and a line can now be printed before the store is found. It was chosen since it
rests on no fact about other processes. An input in parts is read again only if a remembered digest has let a new part through since the last save.

## Arguments: where the program asks, and not how often

A program that waits for a file and one that branches on it make the same calls. What differs is whether a restart runs that code again.

| option | why not |
|---|---|
| record every argument at the start, and fail any restart across a change | It fails every job whose supersteps poll a gate or a stop file, and every log that grows by a hand which the agent does not hear. No such restart is worse than the same change without one |
| serve the first answer for good | a worker that waits would hang, and a program would be kept from making its folder for results |
| serve the first answer until the first boundary | a worker that was killed while it waited would hang at the same place |
| replay each answer as often as it was given | a wait of an hour takes an hour again, and ranks look different numbers of times |
| **judge the looks that a restart repeats** | chosen |

The worker tells the preloaded library where it is: outside its loops, on the way back into a superstep, in a superstep, or in `observe`. That is one store for each
superstep. The first two kinds are compared with the ledger once workers have started again, and another answer fails the job. There are no stand-ins, so
a job that 0.3.0 carried on with its first answer now fails and names the file. A wait before the loops fails at the next restart too, since it cannot be told
from `first = exists(); ...; second = exists()`. The job warns of that as soon as it sees the change, and the cure is to wait inside `observe`.

Four things had to be allowed for, all found by thinking through ordinary programs before the first run:

- **Hosts differ.** One has yesterday's results and another has not. So a record is the set of what the first workers found, and never conflicts. It has one entry
  for each different finding, and none for each machine. An acceptance replaces the set.
- **A spare lacks the results folder, and the program makes it.** So a look is not judged at once, but before the worker's first message. By then the agent has heard the `mkdir`.
- **A live feed is checked for presence at the start, and then read inside `observe`.** `exists` and `getsize` are one call, so its growth would fail every restart. An observed reading exempts it.
- **A finished job must run again if an optional file has arrived,** also if only a superstep asked. So those looks are recorded too, apart, until workers see the file change.

What is left is the program's own doing: workers that keep running see a change when it comes, as they would see a clock.

## What failed

The place was first a new field of the request, and `lstat` a new act in the middle of the list. A worker library from before that change then hung for good,
since the agent drops a short datagram, and the worker asks before its release is compared. The channel's version, which a worker checks first, now covers the request.

Four more showed only once the change had landed:

- **Every forecast of 0.3.0 was refused its resume.** That release noted `--out` as missing, and never that the job had then made it. The migration took its records
  at their word. They are about regular files only, so they now allow a folder. The migration's test had used files, and no fixture with a real results folder was run.
- **A gate in an outer superstep failed a resume now and then,** whenever the way back in led through its look. A program that asks in superstep after superstep sees
  a change with no restart too, so refusing it gains nothing. Once one process has asked in two supersteps, the looks on the way in bind no more. No number of looks
  outside the loops has that effect, which is where the old count went wrong.
- **An edit to a small script failed the job, in one run of a test.** A record goes through the store before its copy does, and a machine that heard it in between read the file itself.
  That had been harmless while closed files were forgotten. Such a machine now makes its own copy.
- **The footprint of a save noticed the other answer first,** and blamed a lost variable. A worker's failure now waits for the judgement of its looks, which names the path.

## Size

The designs promised 500 lines less and 250 more. The search of `/proc`, the watch on tmpfs and the counting were 365 lines, and what replaced them is about as long,
since hosts that differ, acceptances and the bound on descriptors were not in the estimate. The folder is a little smaller only because
the socket, the sealed files, the old forms and the check of finished jobs now live where they belong, and its stamps are those of `src/os/files`. Most of the folder is the ledger's way through the store and the disks, and Python's search for modules.
