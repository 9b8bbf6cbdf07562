# Where the cuts, the swaps and the arrays stand

The design entries tell each decision. This one has what was missed across them, and what to do next.

## Wrong answers

These were mended before the work on speed landed: [rows that came twice](record-before-change.md), [seven ways to lose a note](lost-notes.md), a wrapper that drops the preloaded library, and [a live store that was read half rewritten](live-stores.md).
Reading the new code then found two more, which are mended too: [a pushed cell's NaN and rounding](default-arrays.md), and `stop --finish` dropping updates that a resume still owed. The second was shown by a test that depends on timing, so it has none in CI.

## What to do next

1. [The largest fleet](the-largest-fleet.md) waits for a few boxes whose cuts keep moving, and 4,096 agents evict live machines by the hundred.
2. A crash costs the forecast about 5 s, most of it the replay. The aim is 1.5.
3. The leads over MPI on `wet` and `basin`, a run of ten minutes, and a crash in every pod have not been measured.

## Tests and promises that became weaker

Somebody who had not changed them read the changed tests, and found these. None is mended yet.

| what | the mend |
|---|---|
| A swap for a bad link can roll a pod back, and counts as its one fault | none known |
| A starved host gets 2 s more at every restart, where it had them only at the first | none known |
| `failure_detector_test` convicts without a tip after 1,440 ms, for 1,240, and has lost its case of a later view | drop `kGraceForAReport`, and restore that case |
| Slow spares are no longer seated last, and a swap no longer needs a faster spare. Their tests went with the code | restore both |
| `holdup_test` begins at a link of 150 ms and has no deadline. The tests that it replaces caught 90 ms, and a stalling leader within 10 s | port them |
| In the simulator, an early stall of storage excuses a late halt | let it lapse after 45 s |
| The simulator adds a host when a swap overtakes a pod's drains, where the job would stop | let a drain take the slow machine |
| The test of unsynced disks takes any refusal for a loss | demand that it names the damaged save |
| `test_slurm_steps` has one block, where the test that it replaces had two | add the second |

## Not shown

- Many new fault tests had fewer than 20 runs: those of swaps had 4, and of the launcher's commands 2 to 5.
- The new stencil and the pushed cells were read by others, but no feature was tried by somebody who had not written it.
- The soak in bad machines is not in CI, and has had one short run. The launcher has not started 1,024 machines.
- `test_a_change_while_the_job_runs[SQLite]` failed once under heavy load, since its job finished before its first job save.
- In two cases a forecast's worst cell exceeds [the bound on accuracy](flood-slack-water.md), by what seems to be rounding.

## Left alone

A shared replay, a cheap job boundary, faulty hardware, lost packets on old kernels, subgrid terrain and the shorter manual. The file layer has grown from 22,400 lines to about 26,800, where it should shrink.
