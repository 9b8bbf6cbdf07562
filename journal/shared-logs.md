# A book tells whose rows a shared log holds

## The problem

A log that several ranks append to had two wrong answers with status 0.

- An append counted once its file was closed. A worker that died between the `write` and the `close` added its row again. The [drill](file-drill.md) found that, and had to leave such logs out.
- When [all pods went back](going-back.md) after a lost value or an edited input, the log kept the rows that rested on it, and got all rows since the save again.

Both lacked one fact: which bytes of the log an opening has written.

## Options

All but the last were judged on paper.

| option | verdict |
|---|---|
| look for the row in the log | Another rank may have written an equal one, and a lost row is worse than a double one. |
| note each write beforehand, under a lock that orders appends | It misses what the C library and commands write, as the deleted tally did. A paused host would hold the lock, and every calm append would queue for it. It does nothing for going back. |
| every append goes to a shadow, and the agent adds it at the close | Exact for any writer. But the first rank cannot know that its log will be shared, so every log would lag, and a program's own `flock` would lock a private file. |
| cut the log to the least size that an opening after the save has found | The notes have that size only for the saves that the writer took itself, and not for one that a resumed run takes as it catches up. Behind a closed or split boundary, a saved row may come after a later one, and would be lost. |
| make every boundary with a save a full barrier | It costs all programs, and leaves the split boundary and the first problem. |
| cut in every resume | Simpler, but readers would see the log go back, and each power cut would leave a displaced copy. |
| **a book of openings beside the notes, with no lock for appends** | Chosen. |

## The design

`log_book.cpp` is the rule's home, and `spans.cpp` its pure part. The agent appends a record of 64 bytes before an opening, and one after its close. They give a *span* of the log.
A span is *exact* if the preloaded library has heard all writes, and they lie side by side. It learns that from the descriptor's place, which any unheard write moves. A stream of C counts if only `fclose` flushes it.
Any other span reaches from the size at the opening to that at the close, so others' bytes may lie in it.

| when | then |
|---|---|
| a replay finds an opening of its rank that was never closed | If exact spans of others cover all bytes since, it had not written, and the replay goes on. Otherwise all pods go back. |
| a run may differ from the last, as it does after that | The first worker at the log takes out every span from beyond the save, and keeps those bytes in a displaced copy. Saved rows that came late close up. Bytes in no span go too, if they lie beyond the save. |
| two spans from both sides of the save overlap, and neither is exact | The job fails by name, and leaves the log as it is. |

A log that the new run never opens is cut as the job finishes, since its rows may have come from the lost value alone.
The cut holds a lock on the book. What it takes out and puts back is synced first, so the next worker can finish it after a crash.

No event is needed for a log that is emptied or shortened. Each record has the log's size, and how many records were there before that was taken. Those earlier spans end at that size.

## Bytes that no record explains

The first design took bytes in no span for somebody else's, and trusted the notes in an ordinary resume. So rows came twice with status 0 if their records could not be written, were lost in a power cut, or were deleted. Tests showed all three.
The rule is now that **unexplained bytes beyond the save never stay beside their replay.**

| when | then |
|---|---|
| a rank saves | Its books are synced. Records that could not be written are made up for by one span. If that fails too for a shared log, the job fails by name and keeps its last save. So a byte in no span is no saved row. |
| a resume finds bytes beyond the save in no span, or a span that the notes lack | All pods go back, as a run that may differ. |
| a run may differ | The cut takes such bytes too. |
| a log has changed since the job began and has no note, or its book ends before the rank's saved size | The saved length is unknown. The job fails by name before it touches the log. |

These were judged on paper:

| option | verdict |
|---|---|
| sync each record before its row | A sync for each opening, and no help against a full disk or a deletion. |
| cut to the size in the rank's own save | Each rank takes that at a moment of its own, so it may lack others' saved rows. It serves as a lower bound. |
| cut at once in the ordinary resume | The old notes would still vouch for rows that are gone. Going back costs a start, and has a path that is tested. |

The price is that a stranger's line beyond the save looks like a row without records. It moves to the displaced copy, and costs a resume one going back. A save syncs one more file for each log, which was not timed.

## A log of one rank

There, bytes beyond the last note were taken for a stranger's, so the replay put its rows behind them. But they may be the rank's own, if a power cut has lost their notes or none could be written. They then came twice, with status 0.
So did all rows of any log whose first note was lost before the first job save. `test_unnoted_rows.py` cuts the notes back to what was synced.

**Such bytes are a stranger's only if no note can have been lost.** That is so after a stop, and within a run if the agent was there before the log last changed. Otherwise the log goes back to the save, and they move to the displaced copy.
A log in which a stranger's line has been noted falls under the rules above. A rank's first note on a file that it appends to is synced before the row, once in each run.

| option, on paper | verdict |
|---|---|
| keep the bytes that the replay does not write again | A row with a time in it would stay beside its replay. |
| trust the notes unless the host has booted since | A disk may have moved to another host. |
| trust them after no resume | Each stop would cost a log the lines that others have added meanwhile. The rules above had that flaw, and now spare a stop too. |
| each agent seals its notes as it ends | It would guard them against a power cut just after a stop, but a hung disk would hold up the exit. [That was later done otherwise](lost-notes.md). |

The price is that a stranger's line after a power cut no longer stays in the log, and that each new log costs a sync, which was not timed.

## Costs

A death between a write and its close now costs promise 4. So does one with the log open while others add to it by a command, a seek or a flushed stream of C. To leave out just the written part would need an exact span of a dead process.
We looked, on paper, for a simple way to win that back, and found none that ends the exception. The replay could write the opening to a shadow, and leave it out if its bytes equal those of the dead span that no exact span covers.
But a rollback ends all workers of a pod, and ranks tend to append at the same moment, so dead spans overlap and equal rows have no owner. Rows with a time in them never match either. So all pods would still go back in those cases, and the rest did not seem worth another path.

A calm opening costs its agent two more small writes, with no sync, and no further question. A write to a log that was opened in this superstep costs two `lseek` calls. Neither was timed.

## Wrong guesses

- We took the size at the save for enough, until we read how split and closed boundaries let ranks pass a save. A test with `arrive` now puts a saved row behind a later one.
- We refused every log without a note that had changed since the job began. A test showed that this hits an earlier job's log which a new host has just been given. The working directory's age now tells such a host.
- We first meant to keep the spans in the notes. Every agent holds those in memory and rewrites them, so a long job would have paid for each row again and again.

## What remains

Four suspected ways to a doubled or displaced row have since been reproduced and mended: see [lost notes](lost-notes.md). The rest is from reading.

- A resume needlessly refuses a log that a stranger has changed since the job began, if the job has never opened it. The exception is a stopped job that has had no log at all.
- Without a book, as after an upgrade or a move of the log, the cut goes by the sizes in the notes. A late saved row then moves to the displaced copy.
- Each resumed worker reads the whole book once, and again if it finds its dead opening.
- None of this has run on NFS, where concurrent appends are not safe for the log itself.
