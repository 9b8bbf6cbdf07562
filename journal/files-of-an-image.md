# The files of a program that knows nothing of replays

## The problem

Polder asks its own programs to write at fixed places or by rename. An MPI program appends to a log, counts in a file, opens with `status='new'`, and lets its ranks append to one table in turn.
A plain replay doubles the log, counts twice, fails the open, and empties the table after a rank in another pod has added to it. On a host with its own disk, an open file is not there at all.

## Options

These were judged on paper, against those cases.

| option | fails on |
|---|---|
| cut each open file back to its size at the save | files that are opened after the save, and files with several writers |
| a journal on the disk, to undo by | one pod undoes while another goes on in the same file. It also keeps every overwritten byte until the next job save |
| observe each call's result, and write again at the same offsets | the last superstep, whose observed values may be lost while its writes are not. Replayed truncation also destroys what others added |
| skip a replay's writes if the folder has the same inode | hosts that are cloned from one system image, where all old folders have the same inodes |
| hold changes to the boundary, wait until their causes are on disk, make them, and observe a receipt | nothing that we found. A superstep that writes costs a sync and a second boundary |

We took the last, which `src/image/files/change_maker.hpp` describes. It rests on the [cause log](causes-on-disk.md). That may be awaited only after a superstep's last observation,
so the receipt belongs to the next one, and the rank's messages wait for it. In that superstep no rank computes. Otherwise the writer would fall one whole step behind.

Two runs of `tests/mpi/programs/files.c`, with 37 crashes and 10 kills of the whole job at random moments, left all 1,892 files as MPICH leaves them, but for the order of appends that race.

## What went wrong first

- A read of a file with held changes simply asked for a boundary. Classic netCDF reads between its writes, so 200 records took over 2,800 supersteps, and the test ran out of its minute.
  Reads now see the held changes, and the same run takes 19 s with its faults.
- A file that another disk has, and that is too large for the image, was refused at the first look. That would have ended every program that replaces one restart file. Only reading or extending it is refused now.
- The refusal told the user to copy the file over, and then refused the copy, since it had grown after the save. The test of that remedy found it.

## What a second reader found

| a program that | went wrong because | now |
|---|---|---|
| renames its log, or a folder of restart files | a replay looked for the file under its old name, took the disk for another, and made the changes again | a receipt names the host's boot, mount namespace and starting folder. If those are the same, so is the disk |
| does that, and is resumed after a reboot or on other hosts | the row above knew only one boot. With a new boot id for each run, three programs of four failed, and the fourth got back files that it had zipped | each batch is synced before its receipt, which also names the rank's notes. Whoever finds those has the disk. A draft trusted only NFS within one run, to save the sync |
| has several ranks append equal lines | a batch was in doubt for all the time that its rank waited for its causes, and another rank's line passed for its own | a synced mark says that a batch with an append or a command has begun, and then holds its receipt. A rank in doubt passes over the lines in the receipts of others. Six runs of six had lost 2 to 6 lines of about 2,100. It costs one more sync |
| reads a file by another path than it wrote it by | held changes were found by path | a look at the same inode waits for the boundary |
| calls `chdir("member")` and `chdir("..")` in each step | the path grew until it was too long | `..` takes off a part that is a real folder |
| calls `setenv` and then `system` | the command got the host's variables | it gets the program's changes to them |

## What is left

A command of `system()` that a fault cuts short is refused, as nothing tells what it has done.
The signs of the same disk in the table above have since given way to [notes beside the files](taking-back-files.md), which also serve resumes that observe afresh.
