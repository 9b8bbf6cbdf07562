# The job's record says what its notes may lack

## The problem

[Shared logs](shared-logs.md) ended with four suspicions, all from reading. We wrote a test for each way, and **all were real:** status 0, with a row twice or taken from its log.

| what happened | why it went wrong |
|---|---|
| a power cut just after a stop | Workers run one superstep beyond a stop's save. Its notes were trusted, and not synced. |
| the notes were deleted before the first job save | Only a save told when the job began, so the log passed for an earlier job's. |
| they were deleted after a stop, whose last superstep had begun a log | After a stop, a log without a note passed for a stranger's. |
| they were deleted, and a rank had saved just before another first came to its log | It cut the log as its own, and the other's saved row was displaced. |
| a power cut lost all notes on a log that grows by a seek | Only the first note of an `O_APPEND` opening was synced. |
| a power cut left the book ending in an opening, and kept that rank's notes | The open span reached to the log's end, and so explained another rank's unrecorded row. |
| a record could not be written, and a saved row came after that row | Gaps were looked for only beyond the last saved row. |

They have one cause. The notes were their own only witness, so a note that was lost looked like a change that was never made.

## The rule

**The lack of a note counts as evidence only where no note can have been lost.** That takes two things.

1. A note on whose absence a resume would rely is synced before its change. Those are a rank's first note on a write that may extend a file, and each note on such a file once the machine has recorded a stop.
2. What the notes cannot vouch for is in the job's record, which [every change waits for](record-before-change.md): when the job began, whether it has had a log or a shared log, and the last run that could not write a note. `job_facts.hpp` is their home.

A span that is not exact explains nothing if records may be missing within it. Where the saved length of a log then cannot be known, the job fails by name and leaves the log alone.

## Options

These were judged on paper.

| option | verdict |
|---|---|
| sync every note before its row | It ends all that a power cut can lose, at a sync for each opening in each superstep. It is no help against a deletion. |
| trust no note after a stop | It deletes code, but each stop would move others' new lines out of a log. |
| sync the notes as each agent exits | One machine's record says that the stop is complete while others still run. |
| sync the notes before each record, on the disk's thread | That thread would wait for the one that digests large inputs, and look hung. |
| sync the first note of every opening to edit | Fortran opens each input that way. We tried it, and it did not even help: the note did not yet say that the file had been altered. |
| make the notes' folder at the start, and take its absence for a deletion | A new host has none either, and every job would leave a folder in its working directory. |
| record each log's name | The record would grow without bound in a job that begins a log every hour. |
| cut every gap among the last saved rows | A log's new head is such a gap, and would be lost. So that case is refused. |

## Costs

A file that is written without being emptied, as by Fortran's default `open`, costs one sync of the notes in each run. Each machine writes its record up to three more times in a job. Neither was timed. Saves lose the space that held the job's beginning.

In a job that has had a shared log, deleted notes now also fail the resume of a rank's own log, which used to go on from the save.

## Wrong guesses

- We took the workers to wait at a stop's line, and the first suspicion for unreal. They wait at the next boundary.
- A refusal before the first save ended the job, so that the remedy, to put the notes back, began a new job and doubled the rows after all. That refusal now keeps the job.
- We doubted every open span, and so sent all pods back for a log that one rank had been handed and held open. An existing test showed that.
- We counted one boundary for each superstep. A split one counts two.

## What remains

Each needs the hidden folder to be deleted or left behind, which the manual forbids, and a log that no save lists. None was reproduced.

- The log grows by a seek. Its opening looks like that of a Fortran input which has been copied to the host.
- The job was begun by an earlier release, or the working directory is younger than the job. The log then looks like an earlier job's that a new host has been given.

**Tests.** `tests/faults/test_lost_notes.py`.
