# `--collect`: a result is an entry in a manifest

## The problem

Up to 0.3.0 a relay listed its host's folder, and inferred from time stamps whose a file was and when it had been written. The launcher let
the later stamp win, and kept debts, rosters, doubts and latest versions to know which host still held something. About 35 entries in
`bugs/` mend one inference each. Nine cases stayed open, and none could be closed by a further case:

| case | what the stamps could not say |
|---|---|
| [another writer just after a crash](bugs/reused-dir-collects-another-jobs-files.md) | when the job had last been there |
| [a rename on a sharing host](bugs/file-renamed-on-a-sharing-host-loses-to-an-earlier-one.md), [whole seconds](bugs/whole-second-times-fail-a-sound-collect.md), [a clock that is ahead](bugs/collect-keeps-an-earlier-forecast-with-later-stamps.md) | which write was later |
| [`cp -r` of a backup](bugs/copied-results-folder-keeps-a-stale-file.md) | a stale file from an edit |
| [a link to inputs](bugs/collect-fails-on-a-link-to-inputs.md) | who wrote a file |
| [lost `--dir` and hosts](bugs/lost-dir-and-a-replaced-host-leave-files-behind.md), [cleared scratch](bugs/cleared-scratch-leaves-results-on-the-host.md) | nothing: the books lay elsewhere than the files |

It was also quadratic. Every host kept the roster of all hosts, and hosts that shared a folder each listed and sent all of it.

## The design

    worker --pipe--> agent --inbox--> host's manifest --relay, stand-in--> launcher's manifest

Three pure functions decide: `precedes` (`src/files/results/place.cpp`), `History` and `hosts_that_owe` (`src/cli/remote/results/`).

### Hearing a write

| option | verdict |
|---|---|
| the question that the preloaded library already asks for the inputs' sake | It comes *before* the call. A listing in between finds the old file, or none, and a failed `open` claims another's file. It has no position. |
| the position that the agent knows | A worker may be a round behind what its agent has delivered, and one round is the whole difference. |
| inotify | It hears static programs too, but not who wrote, nor when in the program, nor anything on NFS. |
| **a notice after the call, into a pipe, with a page that the worker moves on at each boundary** | Chosen. A notice is not answered. Children find the page by its path. |

These were weighed by reading the code, and only the last was built.

### The order

The plan was "the later position wins". That alone is wrong in two ways.

- A run gets to 100, and its resume from 50 is shortened and ends at 80. The first run's `latest` would win. So a later run comes first.
- A file is copied half written, its host dies, and the replay writes it whole at the same position. That would be a race, as would any file
  with a date in it. So a later view of the same pod comes next.

Positions of two pods compare only at the levels that they share, since siblings run different numbers of inner supersteps. What a program
writes on its way back in has the position of its save. Position 0 would be nearer to a failure-free run for a file that says "started", but a
file that is opened there and stays open would then lose to its own past. A file that stays open keeps the position of its opening. The position
at which it was last seen to change looked better, but lets a dead host's stale version beat a replay that ends before its second listing.

After old disks are put back, the present run's id may be lower than an abandoned one's. The launcher then marks that run, and its versions
count as the earliest.

That is not enough when the user goes back to a first history after a second has overwritten its files. The resume begins beyond them, and 19 of 200 frames were
the second history's, with status 0. A run's id does not tell its ancestors, so each stay now names them, and a name's history keeps the digest that each replaced run had left.
The launcher fails the run if a winner is from outside the chain and the chain had left other bytes. Failing on any such winner would also fail deterministic
programs, whose histories agree. Fetching the first history's file again is seldom possible, as the second has mostly overwritten it on its host too.

### Writes that are not heard

The plan was one closing listing, which names the files that no manifest claims and gives status 1. Not chosen:

- A static program, which 0.3.0 served, would fail, with its files left on nodes that Slurm is about to wipe.
- A closing listing never runs on a host that has died. If only that host had such files, they would be lost with status 0.

So each update lists the folder, which it must do anyway for files that stay open. What changes unheard while the job is there, and no other job
claims, gets an entry with no position. It is ordered by run and view alone, and otherwise races, so no order is ever guessed. The cost: a file that
a person puts there during the run is collected, as it was before.

### Seals: which bytes a notice explains

Host a wrote a name, then b, then a static tool on a. The tool's bytes looked like a file that had stayed open, kept a's first position, and lost to b's with
status 0. Release 0.3.0 got that right by its stamps. All three writes can fall before the first update, so comparing with the last entry's digest is not enough.

| option | verdict |
|---|---|
| a stamp at `close` | A shell closes the descriptor of `> file` before the write, and many programs never close. |
| a notice when a tool starts that cannot be heard | It misses a tool that is already running, and casts doubt on every file. |
| the worker reads its files at the boundary | Closing a file drops the process's POSIX locks on it, which SQLite needs. It also does not know its children's files. |
| **the worker waits at the boundary while its agent seals what was heard** | Chosen. A worker that has written nothing only reads one word of its page. |

Only the last was built. **A position holds for sealed bytes and no others,** in every folder.
Bytes that no seal explains get an open-ended place: the notice's position is only their lower bound. Dropping the position altogether would make every log that stays open
race with versions from before its opening.

An update may see a change before its notice, so an entry can be open-ended for a moment. Its correction must then remove it even if a third version beats the correction,
and the file that was put aside must get its name back. `History::add` did neither, which could already give a false race for a name's first write.
If a crash swallows the notice, no correction comes. A name's history therefore keeps each pod's latest view that has written it, and passes over open-ended versions of earlier ones.

The first seal was the inode, size and time of modification, with the first 64 KiB of a fresh file. A tool that keeps all of those, as `cp -p` can, lost with status 0.

| a seal of | verdict |
|---|---|
| all bytes, always | A log that is opened again in each superstep would cost its whole size each time. |
| the time of change, which no tool can set, after waiting until the folder's clock has moved on | 20 ms for each superstep that writes a file, and 2 s where stamps count whole seconds. |
| **whichever is quicker, at 1 ns a byte** | Chosen. A file that was only linked is never read. |

With a file of 21 MB, one of 20 runs under load still gave status 0. We found one way to that: an update compared the seal with the stamp of its listing, but read the bytes later,
so a tool's write in between passed as sealed. It now takes the stamp again after reading.

A folder that is renamed outside the collected one was not sealed, because it may be vast. Now the collected folder is listed instead, and whatever leads into the renamed one is sealed.

### The launcher's own folder

Nobody lists that folder, so a tool's write there shows only when a copy is about to replace it. It was then taken for an edit, or for yesterday's file, and lost with status 0.
That needed no earlier write by a worker, which we had not seen until we wrote the rule down. Now:

- Agents there seal too. A notice whose seal has not come is open-ended, since a copy could otherwise replace a tool's bytes in the 0.2 s between the two.
- Agents post when each view first came, by the folder's clock. An unexplained file that has changed since becomes an open-ended version. It may be an edit too, so it races and never wins.
- A rival that was written in place keeps the name, and the copy goes beside it. The other way round, a late notice would give its position to the copy's bytes.

A resumed program that removed this folder took the stays of earlier runs with it, and ended with status 1. A second copy of the stays in `--dir` would hide a real loss of the folder.
So that copy counts only once a later stay says that a worker has removed the books.

### Between a look and a rename

A tool takes no lock, so it could write after the receiver had judged the old file and before the copy's rename, which then dropped its bytes with status 0.

| option | verdict |
|---|---|
| look again just before the rename | It narrows the gap, and cannot close it. |
| link the old file aside, then rename | It misses a tool that renames, or that makes the file. |
| **swap the two, then examine what was displaced** | Chosen. No new writer can reach that file by its name. If it is not as it was found, it is swapped back and the whole decision is made again. |

A lease tells whether a writer still has it open. That also ended a loss that we had not listed: a file that was open and not yet written to. NFS has no swap, so there the old file
is renamed away and the copy linked in.

That left three losses, each shown by a test that takes the place of `renameat2`:

- A stand-in that was killed between the swap and the check left the tool's file under the draft's name, and its successor removed it as litter.
- An `open` has two halves: it finds the file, and then registers as a writer. One that is held up between them passes the lease. `O_PATH` imitates that.
- A write to the copy before it was swapped back was judged by size and time alone. That path had never run.

| option | verdict |
|---|---|
| keep every displaced file until the end | A file that is rewritten every 2 s for 30 hours would fill the disk. |
| keep it, but emptied | It harms a GIS that is reading it, and a backup that is a hard link. |
| inotify's `IN_DELETE_SELF`, which comes when the last reference goes | The file has no name by then, so a kill loses it. It is silent on NFS. |
| **a note on disk before the swap; the file is held in the books, and the launcher checks it again after 30 s and at the end** | Chosen. One function drops displaced files, whether or not anybody has crashed. |

Only the last was built. What is kept is no longer a version in the name's history, where a later run's version deleted it. Its note fails the job for as long as it lies there.
A replacement costs two more syncs, and one more reading on a thread of the launcher. A new name costs nothing.

### Runs without `--collect`

They made no seals, so a tool's bytes kept a worker's earlier position. Writing the cases down showed three more of the kind, all with status 0. A tool's file that no worker had touched
passed for yesterday's, and stayed on its host. In the launcher's folder it was replaced by any copy. And a tool's write in a resume without the flag left the earlier run's copy in force.

| option | verdict |
|---|---|
| every version from such a run is open-ended | Hosts that take turns at one name would race, which 0.3.0 got right. |
| seal as with `--collect` | The folder is unknown, so every scratch file of every job over ssh would be read or synced at each boundary. |
| **seal within 1 s and 1% of the run's time; what is left over is open-ended** | Chosen. |
| every old file on a host is a possible version | Yesterday's forecast would race with today's. |
| **agents note when each view was on the host, and a file stamped within such a visit is an open-ended version** | Chosen. The stamp admits a file and names its view. It never orders two of one view. |

The host that shared the launcher's folder may report late, or never. So every other host's offers carry its own arrivals, converted by one round trip to that folder's clock.

### Books that a program does not see

`os.remove` on each listed name failed on the books' folder, and `shutil.rmtree` failed if an update came in between. Books beside the folder would need a writable parent
that is shared by the same hosts, and would not share the results' fate. So the preloaded library hides them: listings leave them out, and a folder that holds nothing else
can be removed, replaced or made.

### Who owes

| option | verdict |
|---|---|
| debts and rosters, as in 0.3.0 | Each must itself be guarded against loss. The roster on every host is N² bytes. |
| each job save lists the hosts that owe | The root must hear of every receipt, and the save's format changes. |
| **each machine reports the spans through which it ran each rank, behind its files** | Chosen. A finished job's spans must join up. Whatever is lost leaves a gap, so nothing needs guarding. |

Forgiving a host whose work a replay has redone needs no code: the spans overlap. One fact is left to keep, which runs had hosts with folders of their
own, because a run under `--local` leaves a gap that is none. That is one empty file for each run, in `--dir` and in the archive.

### Many hosts

A folder has one manifest, whoever shares it. Agents post batches as files, with no lock. Whoever holds the lock enters them all, and a batch that has
vanished tells its sender that an update has served it. Relays take turns in the same way. The launcher's manifest is 4,096 files, by the hash of a name,
each with its own lock: one log would have every stand-in read every entry, and a file for each name doubles the inodes of a Zarr store.

The price is more syncs for each file. Three hosts wrote tiny files in ten supersteps, with all processes on four cores of a busy machine, one run each:

| files | whole run, 0.3.0 | now | of that writing, on rank 0: 0.3.0 | now |
|---|---|---|---|---|
| 3,000 | 3.3 s | 3.9 s | 0.22 s | 0.18 s |
| 12,000 | 5.1 s | 9.3 s | 0.51 s | 0.69 s |

The plan expected 800 lines fewer. `src/cli/remote` lost about 550, but the agent gained the hosts' half, and `src` as a whole grew by about 630.

## What went wrong on the way

- An agent's report did not carry its run, so no run was noted in the archive. Every older test passed, since some stay of that run had always
  survived. `test_the_loss_of_every_folder_does_not_hide_the_hosts_that_are_left_out` found it.
- A relay's first round could come before the launch's first update, and send another writer's bytes under an old entry. A sender now refuses a manifest
  of another launch.
- Random faults on `2x3` gave a false race in one of 16 runs. A host had crashed before it posted its first notices, so its file came back with no position and no view.
  Now an agent posts its view as it starts workers, and a successor's relay enters what is left before its agent starts. Otherwise the successor's later view would have made half a file win.
- The first update came as the workers started, just when a program may be emptying its folder. It now waits 2 s, or for a save. That was found by reading.
- Sending only the bytes that match an entry's digest never delivers a file that is rewritten in every step. The sender digests what it sends.

## What is left

- Time stamps still say *whether* a file needs a new digest. Their values are compared in four places, none of which orders anything: a file in the launcher's folder may be a tool's if it has changed since a sharing host came; a file behind a link
  that leads out of the folder is an input if it is older than the job and was not heard; another job's manifest is read only if it has changed since the launch;
  and old books are removed after 30 days. The migration orders the dues of 0.3.0 by their stamps, as that release promised.
- An `open` that the kernel holds up between its halves for over 30 s, or past the job's end, writes to a file with no name. POSIX has no call that removes a file only if nobody
  refers to it, and none that shows such a reference, so only keeping every version for ever would end that. `mv` has the same gap, with no grace. A writer on another NFS client gets `ESTALE` by then.
- A name that was heard but not yet entered when its host crashed is trusted at the next launch, and then replaced by the replay.
- If `--collect` is first given after a run on hosts that are gone, nothing tells of that run, and the status is 0, as in 0.3.0.
- Markers and drafts of a killed launcher are removed only by a launch from the same `--dir`.
- Nothing was run on NFS, or on more than six hosts.
- Visits assume that a file server's clock keeps its distance from the host's between the two launches.
- An open-ended version has no upper bound. So a file that is closed a superstep after its opening races with another host's much later version.
- An agent makes the collected folder again if it is gone. `rm -r results; mv new results` can then move `new` into it, and a `mkdir` fails if it comes
  between the agent's making of the folder and of the books.
- What seals cost a program that writes many files in each superstep has not been measured.
