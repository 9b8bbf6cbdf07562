# Ending early

## The problem

A forecast that ran late had no way to write its results and its state now. A save resumes only in the same shape, so 4,096 workers could never use more machines. A state can start any shape, but only a run's end wrote one.

## Options

| option | verdict |
|---|---|
| stop, shorten `duration`, resume with `--accept-changed-inputs` | it worked, but takes a job save, a start, and a guess at the time reached |
| the runtime breaks the program's loop | it cannot know which loop, nor what the program then owes |
| a file that rank 0 watches | rank 0 moves, and hosts need share no folder |
| **a flag that spreads with the job's decisions, and that the program observes** | chosen |

The flag reaches a worker through its seat's table, so there is no new message to keep in order. A second flag goes the other way, and says that the program has looked.
Without it the command would wait for ever for a program that never asks.

The flood model takes the request as an update of `duration`, inside the observation that it already makes between two periods. So replays, `forcing_used.csv` and `--repeat` needed no change,
and the saves of earlier releases still replay the same observations. It ends at a report if one is near, since a hot start from there has the bits of an unbroken run.

A synthetic run observes nothing and may be one advance, so it does not heed the request.
