# Where the rules for files, forecasts and bad machines stand

The design entries tell each decision. This one has what was measured across them, what was missed, and what was left alone.

## Size

The aim was a product that hardly grows, and a smaller file layer. Both were missed.

| lines | `40150740` | now |
|---|---|---|
| src, apps, python and include | 148,748 | about 155,200 |
| the file layer: `agent/changes`, `agent/inputs`, `agent/results`, `os/preload`, `worker/loops`, `image/files` | 22,369 | about 24,700 |

Each rule deleted less than had been estimated. The notes are still needed for shared files and old saves, so own files came on top of them. The move under `src/files/` and real messages to the agent [came later](one-file-layer.md).

## What the rules did to each other

Each passed its own tests. These showed only once they ran together:

| rules | what happened | mend |
|---|---|---|
| own files, and the recorder of promises | its histories are named by process id, so a rollback cut them back | they have names that Polder leaves alone. [A look no longer cuts](looks-cut-nothing.md) users' logs |
| errors as sickness, and the refusal for missing notes | the refusal was tried again on another machine, where it **removed other ranks' frames** | only an input that is missing or differs is tried elsewhere |
| leases, and MPI commands | a halt killed a command that must run to its end | commands hold no lease |
| gaps in the terrain, and the daily cycle's tests | a wall of four cells in rough ground was refused as a dam | the scenario states `walls`. A lone building can still be refused |
| broken links, and slow ones | a link that was only congested lost a machine, in 1 of 13,000 schedules | no case stands while large frames flow either way |

## Still wrong

Some wrong answers were left at that time. Two were new with own files: a [shared log](shared-logs.md) with a doubled row, which the deleted tally had mostly covered, and a [log that was cut back](looks-cut-nothing.md).

## Not shown

- Nobody but its author has used a feature on a running cluster. Only the [drill](file-drill.md), the simulator and the older tests came from elsewhere.
- The tests of broken links and of stalled storage passed 60 of 60 runs under load, 20 for each test, and those of a moved table 60 of 60. Most other new fault tests had 3 to 15 runs.
- No speed was measured against `40150740` on a quiet host, so "the forecast is no slower" is not known.
- The drill leaves out the habits that meet known issues, and takes a false race on unshared disks for an expected failure. That race showed once in about seven runs of its seed.
- No test checks that a forecast never goes back, or stalls a real file server.
- Rewriting a moved input with the same bytes now fails the job by the program's own error, and not by a message of Polder's.

## Left alone

The slow, lossy and faulty machines, the schedule of the forecast, the offices of large fleets, the kernel, the speed of arrays and the launcher are as they were. `polder check` does not yet compare shapes, and Fortran has no stencil.
