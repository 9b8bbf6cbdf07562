# A missing note does not mean that nothing was written

## The problem

Rank 0 clears `frame-*` before its loop, and rank 1 writes the frames. With the notes deleted, a resume on several hosts removed all saved frames and ended with status 0.

The refusal for missing notes held only under `--local` or with an accepted change, since a host that is new to the job rightly has none, and may have an earlier job's frames to clear. It had more holes:
it did not hold in a job's first run, for a rename or for an empty file, and a single earlier note of any write turned it off for removals. A refused resume could itself leave that note.

## Options

None was timed. All but the last were judged on paper.

| option | verdict |
|---|---|
| refuse on all hosts | One crash would fail each job that is run twice in one folder on unshared disks. |
| never remove on the way back | A moved rank would list an earlier job's frames, or append to its log. |
| each machine remembers that it has had notes | A resume on new hosts with a purged shared folder is the likeliest case, and is missed. |
| the save names the folders that had notes | The rank that clears has written nothing, and cloned hosts have equal inodes. |
| mark the files with an extended attribute | NFS 3 has none. |
| the job's record has the time of its beginning | The natural home, but it changes the protocol and the stored records for a fact that only the agent uses. |
| **each rank's save has that time** | Chosen at first. It left a job with no save without that time, so [the record has it now](lost-notes.md). |

## The rule

A file is *unknown* if it has no note, and its status last changed after the job began and before this worker did. Code that is repeated from before the save destroys no unknown file. `worker_unknown_files.cpp` is its one home.

| the change | what happens |
|---|---|
| a removal, where notes of earlier writes are there | It is left out. The file came after the first execution's removal, whether the job or its user made it. |
| any other removal, emptying or rename | The job fails by name, since other notes are lost too. |
| the same in a pod that has no save yet | All pods go back, and write everything again. |

A file from before the job is cleared as on the first host. The way back now notes each file that it is the first to change on a disk, or the next worker would find that unknown.

## What remains

- The rule reads a clock, though only to decide whether to refuse. A file server may lag by five minutes. If a host with a disk of its own lags behind the host that began the job, the files of that many first seconds pass for older than the job.
- A job that an earlier release began has no time, so each file without a note counts as unknown in that job.
- A new host that got a file after the job began is refused if the way back empties that file. Nothing is lost.
- With the notes lost, a replay cannot know which rows after the save a log of several ranks has already, so [it is refused](shared-logs.md#bytes-that-no-record-explains).

**Test.** `tests/faults/test_untaken_files.py` and `test_resumed_files.py`.
