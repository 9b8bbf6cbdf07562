# A rank's own files are part of its state

## The problem

On disks that hosts do not share, one crash lost the saved rows of a rank's table, with status 0, and `--collect` put the damaged file over the good copy. The program kept all four rules.
Four more bugs were known: a resume without notes emptied a file, a restart emptied a standard stream that had gone through `dup`, a rotated log lost or doubled rows, and a log got lines twice if they held times or came from NumPy, a stream of C, a command or a Fortran unit.

All five had one cause. A replay looked at the file as it was, and tried to work out from heard calls which of its changes were there already. Two rounds of special cases had not closed the list, since each new way of writing was one more that nobody heard.
A test helper hid how bad that was, because it dropped repeated rows before it compared.

## Options

| option | verdict |
|---|---|
| count heard appends, and leave out as many bytes if they are the same | The earlier design. It cost a question to the agent in each append, and missed all that the C library writes by itself. A drill with seven ways of writing was wrong in 3 of 3 runs. |
| FUSE or overlayfs | On paper. They need user namespaces, which many clusters forbid, and NFS cannot be an upper layer. |
| seccomp | On paper. It sees no store into a mapping. |
| cut each log back to its saved size | It is simple, but helps no moved rank and no rotated log, and another pod that reads the log sees it go back. It is kept for logs of over 64 MiB. |
| the worker puts the bytes in its save, and a draft beside the file takes its name by a rename | The prototype, of about 270 lines. It ended all five bugs, and was right in 2 of 2 drills. But the worker gets its save only in `Job()`, after the program may have emptied its log. Each save copied all bytes again. The rename lost the file's mode, links and readers. |
| **the agent keeps the bytes, and a draft is a shadow that is written into the file in place** | Chosen. The agent has the save before the process starts. Shadows already served looks, listings and the reopening of descriptors at a boundary. |

## The design

`own_files.cpp` lists each file that a rank has changed. One that it appends to, edits in a second superstep or holds open *goes on*, and has its bytes in the save, up to 16 MiB for the rank.
Pieces of 256 KiB are shared with the last save, so a log costs only its last piece. The 64 newest other files are held too if they have at most 64 KiB, since a head that is written once may get its first row after the save.
A file that the save does not list was as the first note since has found it, or absent.

Nothing is restored until the replay comes to the name, and [a look cuts nothing](looks-cut-nothing.md). So a copy of a job leaves the original's files alone, and frames that a user has taken away stay away. `fate.cpp` then decides:

| the file | its fate |
|---|---|
| has only grown | The replay writes a draft. The file gets the rest once the draft is as long, or differs. |
| was edited in place and closed, and other pods may be ahead | A draft until the last superstep that had edited it. Pod-mates read copies of it. |
| is missing, older, rotated, or edited while nobody can be ahead | It is put back at once. |
| stays open, and has grown but does not begin as saved | [It may be a log all the same](bugs/resume-doubled-rows-of-a-fortran-log-once.md), and is put back unless it is a table that other pods may be reading. |
| is shared, grew while closed, or stays open and is edited in place | It is left to the rule for [replayed changes](replayed-changes.md). |
| is too large for the save, and its bytes are under no name here | The job fails by name. |

## What failed

- **To put back every table** looked like the pure rule. But another pod may be reading what the rank had written before the crash, and would find holes. That would have broken a program that keeps all four rules, to help one that does not.
- **To leave every table alone** was the first version that landed. A zip archive or a netCDF series that is opened for each record reads where its end is, and got records twice. That is the very remedy that the refusal of open library files names.
- **To trust the notes on the way back** lost rows in the drill. On a new host they begin after the save, so a second restart there took the table for a new file and emptied it. The list alone now protects it.
- **gfortran finds a unit by its file's inode.** On a new host the way back opened a shadow with no file to borrow that from. The unit was then never flushed, and its rows were lost. The drill found it.
- **Fortran appends by a seek,** so its rotated log passed for a table and doubled a row. The closing of a descriptor that has only extended its file now marks a log.
- **A note on an unchanged file** made a shared log that Fortran appends to pass for an edited table, and a second crash doubled its lines.
- **A pool of forked helpers** inherits the draft and never lets go, which failed the job. What a child appends there is now passed on at each boundary.
- **A stream that a superstep had just opened** had no place in the save, so it kept the one that the way back had given it, and left a hole. The drill found that too.
- **A child's edit in the first superstep** passed for one from before the loop, as the two share a stretch. After a move at the first save, the way back made the file anew and the edit was lost. Faults at random times found that. The worker's page now says that it has reached a loop.
- We guessed that the rule would make the code shorter. It deleted about 330 lines and added about 1,150. The counting of whole openings stays for shared logs, and the refusal without notes stays for other ranks' frames and for old saves.

## Cost

A saved superstep of three ranks, one of which appends a row to its log, in three alternating runs on four busy cores:

| the log | before | the prototype, on another day | now |
|---|---|---|---|
| 64 KiB | 31, 17 and 16 ms | 20 to 25 ms | 18, 17 and 15 ms |
| 15 MB | 14, 14 and 15 ms | 52 to 57 ms | 16, 17 and 19 ms |

Appends no longer wait for the agent. A forecast writes through drafts of its own, so its saves list nothing.
Notes of format 3 still give a held log's size at the save, from their tally. A job that the last release had left two supersteps beyond its save resumed with each line once.

## What remains

Without the tally, a shared log got a row twice if its writer died between the `write` and the `close`. [Its book](shared-logs.md) has ended that.
Another job's lines in a log that a rank holds open move to the displaced version at a restart. The descriptor's place would show only those that come after the rank's last line, and a log that is then left to the notes would get its own lines twice.
A table that stays open and is edited in place is not put back while other pods may be ahead. Nothing tells how far the earlier execution came, so a draft would have no end, and without one other pods would see it go back.
A Fortran unit that only an earlier superstep has opened still fails the restart by name. The save cannot hold the specifiers of its `open`, and to connect it without them would change its records silently.
