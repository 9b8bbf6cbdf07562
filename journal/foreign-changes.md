# A change is foreign unless the job was seen to make it

## The problem

Five wrong answers with status 0 were left among inputs and MPI files at `40150740`. Each came from an excuse that said only "the job might have":

| what happened | the excuse |
|---|---|
| an input was edited after `os.system("true")` | a child once had its descriptor, and might have written |
| a zip file of modules was rebuilt | its name did not look like code |
| an edit was undone, under a mapping or `fgets` | the bytes are the same now, so it might have been a touch |
| an edit on NFS, or to a file beyond the newest 512 that was then deleted | the stamp is the same, or the name is gone |
| an MPI program's log was restored from a backup | some command has run since |

All but the fourth had a test that was expected to fail. That one came from reading.
The rule is now the other way round. What nobody saw the job do is somebody else's doing. If that has changed bytes, the job fails. If it may have, the job goes back to its save.

## Children

| option | why not |
|---|---|
| end the loan at the first boundary at which `/proc` shows no child with the file | the first plan. An edit still passes while a child really holds it, such as a monitor in the background. It needs a search of all descendants, and a ledger record that can be ended and begun again |
| tell writers apart by fanotify, or by the descriptor's offset | an ordinary user is not told who wrote, and a read moves the offset too |
| put the library back into a child's emptied environment | the program can see that, and it does nothing for a static one |
| **no loan: the library in the child lists what it has inherited, and tells of its first write** | chosen. It deleted the agent's search of `/proc` at each `exec` |

A file that is made a child's `stdout` or `stderr` is still lent, since nobody does that to an input. What breaks is a static child that writes to another inherited descriptor of an argument which existed before the job. It now fails by name.
The cost is one listing of `/proc/self/fd` when a process starts.

Reading the loans once more showed two that no list had. A replay's shadow was lent, and every pod that opens an input as Fortran does gives the others a reason for one. So one crash ended the checks of that input.
A write to a shadow is now told as one to its file. A shared mapping was lent even if it could only read. A later `mprotect` and store now count as foreign.

**A static tool that opens files by name** cannot be given a copy. The library already knew when it started one, for `--collect`. It now tells the checker too, which from then on checks inputs by their names, as it does for a static worker.
To check only while the tool runs would need to know when its descendants end. To check only the files in its command line would miss a namelist. `ldconfig` is exempt, since Python runs it to find a library, and every job that imports such a package would have lost its copies.

## Zip files

To ask each module for `__loader__.archive` at saves was the first plan. An edit between the import and the next save would pass, and a zip file that `runpy` runs leaves no module.
`io.open_code` is how Python reads anything as code, and it has a hook. So the file is noted before its first byte is read, whatever its name. Archives from before `import polder` are in `sys.path_importer_cache`.

## An edit that is undone

| option | why not |
|---|---|
| look at the stamp around each read | it was built, in 143 lines, at two `fstat` for each read. A load through a mapping makes no call, and the C library's own reads are not seen |
| fail on a new stamp | a `touch`, or a feed that delivers the same file again, would end a forecast |
| go back at each new stamp | a feed that comes more often than job saves would stop all progress. In a prototype, four tests of restamped inputs halted |
| always read a private copy | every machine would copy every large input at the start, for an event that is rare |
| **go back once, and read a private copy from then on** | chosen |

The note that an input was in doubt is a record of the ledger. The machine goes back only once the store has returned that record and its own disk has it, so the next run knows.
It is of the whole input, so `touch rain/*` costs one going back. The original is still checked, and an edit of it still fails the job: a spare would need it.

`cp -p` puts the time of modification back. So a new time of *change* counts too, unless the mode, owner, links or name explain it.

An input in parts was at first left out, since the program reports a digest of what it has read. But the first report of a part is taken on trust. So its stamp is now compared before a new part is accepted. A touch after the last new part costs nothing, which is the case of a forecast's terrain.

Two tests had to change. They moved or deleted an open input, wrote the same byte through a descriptor that was still open, and expected the job to go on. That cannot be told from an undone edit, and the next run finds no file.

## Descriptors and NFS

The bound of 512 descriptors served two ends: few open files, and a quick check before each line. Only the second needs it. The agent now keeps about a third of its limit for each role, and a line still checks the newest 512.
A file that has lost both its descriptor and its name is in doubt, so the job goes back. Saves use `AT_STATX_FORCE_SYNC`, and lines do for named inputs. The look every half second does not, since 256 machines would poll the file server.
**Nothing here ran on NFS.** The test stands in for `statx` with a cache.

## MPI commands

After each command the rank already looked at what the command had written. It now notes the size and digest of each such file, and each name that is gone, where other ranks see it. A state that such a note explains stands.

Any other older or missing file may be a backup's or a static tool's. To put the job's copy back would undo the tool's work, and a command is never run twice. To leave it would keep a gap. So the job names the file and takes the user's answer.
The time of change was considered as evidence, since a restore comes after the command's end. A copied folder gives every file a new one.

The same excuse hid a file that was *removed* between two runs. No bug had been listed for that, and it is mended with the other.

## Results on a host

Under `--collect`, a result that somebody emptied on its host replaced the good copy, with status 0. The excuse was "a static tool might have".

| option | why not |
|---|---|
| the launcher keeps the old copy whenever an unheard version replaces a heard one | It was built, and taken out. A worker's own write looks unheard until its notice comes, so a file that is rewritten in each superstep left dozens of copies. And the status stayed 0 |
| decide once the notices up to the look have come | A tool that runs for a minute is published only after it. Any deadline takes that for damage |
| only `publish` excuses a tool | A static tool that edits a worker's file in the same superstep is common, and the manual allowed it |
| any tool that has run excuses all later changes | That was the excuse for deletions. One `env -i true` would end all checks |
| **hold the change back, and decide only at the end** | chosen |

The host marks the entry as changed, and keeps the good digest. Such an entry is offered but never copied over the name. Any later notice ends the doubt, as does a replay's version from another host.
What is still in doubt in the last round is fetched beside the good copy, and fails the job. No timeout has a part in that, and nothing is left to clear up.

A change needs no notice while the job has *custody*: a lease shows a writer, or an unheard tool was started and its worker has passed no boundary since. The library tells of that start, and the file's stamp must lie in between.
The lease is asked at each seal too, or damage in the 2 s before the first update would pass. A file that is rewritten in each superstep is ahead of its notices at every look, and would never be sent. So every second such look sends it, and the doubt passes to the next update.

A log that was emptied and then got its next row still passed. So an opening that only appends is told as such, and so is an `ftruncate` of it. While nothing else is heard, the file must begin with the entry's bytes, which costs a second reading of them at each update.
That holds only for the same inode and view: a removal is told before it happens, so the update that hears it may still list the old file, and a restart may cut a log.

What still passes: damage to a file that is open to be edited, or that the job then edits; a log that is replaced by another file, and then appended to; on NFS, where a lease tells nothing; to a file with a second hard link, whose writes are heard under the other name; in a run without `--collect`.
So does damage between an update and its sending, if the host then dies before the next update. A shared disk hides all of these too.

## What remains

| case | why |
|---|---|
| somebody stores into an input through a mapping, or edits it on another host, while a worker has it mapped writable and shared | Stores make no call. A page's dirty bit does not tell who set it, and soft-dirty bits need a kernel option and are reset for the whole process. To take each such store for foreign would fail every program that fills a `numpy.memmap`. The program has asked to write, so the file is not only an input. `mode="r"` or `job.input` gives the full check |
| an undone edit that leaves no stamp: a store on tmpfs, a write within the stamp's tick, or `cp -p` together with `chmod` | no evidence is left |
| a static tool reads a small input that is replaced and put back within half a second, or a file that the job never names | the first leaves nothing under the name. The second is no input until it is passed to `job.input` |
| an undone edit of a library or an installed module | the loader takes no copy, so a rebuild that keeps the bytes could take the job back without end |
| a machine prints, or shows a Zarr write, within half a second of another's read of an edit to a file that only the other holds | it would take a round of all machines before each line. The job then fails or goes back, but the line stands, and so do the observed values before it |
