# Should plain C and C++ programs be saved as images?

## The problem

A variable that a loop changes, and that is not named in `keep`, is lost in a rollback. If it shows only later, the result is wrong with status 0. An [image](program-images.md) loses nothing.
The condition for making it the default was that every program which follows the manual keeps working, with its old saves, and resumes after it is rebuilt.

## The trial

| what the manual allows | in an image |
|---|---|
| a resume with a rebuilt program, by `--accept-changed-program` | Tried with the same source at another optimisation level, and refused. A save holds the old code and its stack. Without the refusal it would run the old code and say nothing |
| `examples/heat.c` as it is | Tried, by linking it with the wrapper. It is refused at its first `socket()`, the worker library's own. That library would have to move into the host, with all its calls, callbacks and views passed through the gate |
| threads that use a view while another calls Polder | A thread that keeps running is refused at the next save |
| a socket or a child process, as inside `observe` | Both are refused |
| a static program | It cannot be built |
| saves of earlier releases | They have no image, so the way back in through `main` would have to stay beside the new one |

The second row is work that could be done. The first is not: no layout of a stack survives a compiler. Mending a model and resuming its forecast is worth more than a forgotten `keep` costs, and the flood model's own upgrades rely on it.

## A middle way, not taken

Crashes could go back to an image, and resumes to the declared state. The lost variable would then be lost only at a resume, the rarer event, and so be found later. Every save would hold both forms.

## Decision

Images are only for MPI and BSPlib programs, which have no other way to be saved. Plain programs keep `keep`, footprints and `polder check`. A C program that wants an image can be written in BSPlib.
