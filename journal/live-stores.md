# When a live Zarr store counts as whole

## The problem

Nothing in a folder tells that it is half rewritten. So a store counted once two *reads* in a row had seen the same sizes and times, and the callers had to keep their reads a period apart. Three did not:

| who read twice in quick succession, or only once | how we knew |
|---|---|
| A review that ends its advance is held again at once | by reading. It was mended by remembering the first one's news |
| `Updates` reads a file again when it has news, to see that all its feeds have one version. After a period was taken back, the news is still there when the next rewrite begins | suspected from reading, and now reproduced: the second read copies the mix, and a later look takes it if the writer is busy between its two reads |
| A process took its first sight of a store at once. That is so at the start, but also after a crash of rank 0 and in a resume | found while writing the test. It needs no luck but a rewrite at that moment |

Besides, a small forecast's period can last a few milliseconds, which is less than a writer takes between two chunks.

## The rule

`LiveFile::has_stood` alone decides, and it counts no reads. A store must have been the same at a look at another simulated time, and for a second of wall time. At the start there is no earlier look, so the second must do.
A process that has seen no version stand says "no news", and the run keeps what it has. The review's memory is gone.

| option | verdict |
|---|---|
| tell each read whether it is a second one | It mends one caller, as the last fix did. |
| wall time alone | A period of minutes would protect less than it did. |
| the age of the newest file, which needs no wait | It compares a file server's clock with ours. |
| **another look, and then sleep for the rest of the second** | Chosen. It costs a second for each store at the start, and at most that for an update in a run with shorter periods. |

A writer that rests in the middle for longer than both still lets a mix count, as the manual says. Renaming a finished store into place is safe.
