# No file changes before its run is on a disk

## The problem

A job that was killed in its first moments began anew, under a new id, and appended its log's rows again with status 0.
Notes on files go by the job's id, and only a disk's record hands that to the next run. The record was written while the workers started, and nothing waited for it.

A test of power cuts met this on a loaded host, and was then made to wait for the records. That hid the bug, and is undone.
With the records' syncs held up, both logs of the new test had their first rows twice.

## Options

All but the last were judged on paper.

| option | verdict |
|---|---|
| derive the job's id from its command | A second job of the same command must append again, and would take the first one's notes. |
| start no worker before the record | Every start and every replacement would pay a sync, even of a program that writes nothing. |
| wait until all disks have the record | It takes several rounds of reports, and one slow disk would hold up all ranks. One record is enough to resume. |
| wait for the protocol's `RecordWritten` | That comes after the archive has caught up, which can take minutes in a resume. |
| wait only in a new job | A resume that no disk remembers would leave the stop before it as the last event, and a stop's notes are trusted. |
| **a change waits until its own machine's disk has a record of this run** | Chosen. The sync runs beside the worker's start, and reads do not wait. |

If every disk with a record is lost too, the same command is a new job, as it is after the loss of all disks at any time.

## A record is never cut short

Under `eatmydata`, a power cut once left a record with a name and no bytes, and the resume was rightly refused. The test had expected blank disks.
The likely cause is etcd, a static program whose own syncs commit the disk's journal. The test now demands only that a reported save is lost, in whatever form.

With its syncs, Polder cannot leave such a record. We read all four places that write one: the disk's thread, the reserve of a full disk, the archive and the copy of a finished job. Each syncs the bytes under another name, renames the file, and syncs the folder.

**Tests.** `tests/faults/test_unnoted_rows.py` and `test_power_cuts.py`.
