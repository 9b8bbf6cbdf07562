# A save carries a footprint of what comes next

## The problem

A C or C++ variable that a loop changes is lost when its worker starts again. [Footprints](replay-checks.md) caught that after a crash, since the replay passes
supersteps that the first run had finished. A stop and a drain repeat none. So a model whose clock was a local variable, and fed an array in every superstep,
printed 10725 for 20100 after a plain stop and resume, with status 0. Another gave 857,148 for 961,200 after a drain. The manual said that only a variable that shows
after its loop could be silent.

No complete fix exists. A counter that matters and one that does not behave alike until their first use, and the value dies with its machine.
[Comparing stack frames](bugs/local-variable-of-a-loop-is-lost-silently.md#a-second-attempt-for-c-and-c) found 4 of 8 wrong programs and failed 4 of 7 right ones.
So the aim is to catch what can be seen, and to make the cure one line: [`keep`](kept-variables.md).

## What was chosen

A worker never waits at a save. It runs the next superstep's body, and is held only at that superstep's first round, in a stop or a drain too. So the work that
a footprint needs was already being done, and thrown away.

The worker now digests what that body hands to Polder: the boxes of its writable views, its states, collectives, writes, messages and lines
(`src/worker/loops/save_footprint.hpp`). It sends that just before its next round. The agent keeps the save from the protocol until then, and adds the digests as one more
space (`src/agent/workers/held_saves.hpp`). The protocol sees only a worker that is slow to save, so no rule of it changed, and the footprint travels with every
copy of the save, to disks and the archive too.

The hold lies before the agent's ledger of inputs is added to the save. So a file that the next superstep is the first to read is in that ledger, and cannot
change unseen and then pass for a lost variable.

| it ends | with these cells of open views | because |
|---|---|---|
| before a whole boundary | all | |
| before `arrive()` or a stencil's swap | those that go into halos | the rest may not be set yet, or another thread may be setting them |
| before `observe` | none | a resume may observe another value. Values of other ranks arrive only at a boundary, so they cannot reach it |

## The options that lost

These were reasoned, not built.

- **Run a whole superstep beyond the save, through its rounds.** That would also see a variable that is first used after `wait()`. But a stop and a drain would then
  finish a superstep and throw it away, which both promise not to do. The root would have to pass rounds whose lines it must not print, and with a fixed interval of 1 each
  run-ahead would end in another save. It would still miss a variable of an outer loop that is used after its inner one.
- **A footprint of the superstep before the save,** checked by running that one again from its journal. It needs no wait, and sees all of a superstep. But each save would
  have to hold every viewed tile twice, and every saved superstep would run again, with its effects on files.
- **Fork at the save, and let the child run ahead.** It fails with threads, and the child would write the program's files.
- **Let the worker hold its own save.** A superstep that hangs or lasts an hour would hold a stop for as long. Only the agent can keep a time limit.
- **Store the agent's trail of footprints with the job save.** A stop leaves none beyond its save.

## How long a save waits

Twice the worker's longest superstep since its last save, from 1 s to 10 s. One constant would either miss long supersteps, or make every save wait that long before a superstep that
hangs. Once a drain has waited 8 s, a save waits only 250 ms, since a stop for a drain halts after 10 s. A save that has waited in vain goes on without a footprint.

## When it must not bind

A false alarm would make a sound job impossible to resume, so the footprint is dropped wherever the job may rightly differ: another program or settings, an accepted change,
or a stencil on another number of machines. Structs with padding are left out as in replays, and so are a stencil's cells, which its threads are stepping while it swaps.
A program that prints a clock, or a move to a processor that rounds otherwise, is not deterministic, and now fails a resume that used to pass.
`--accept-changed-program` opens such a save, and the message says so.

## Cost

The digest reads the boxes that the next superstep writes, once for each save. One worker on a shared host, alternating with 0.3.0, in seconds for the whole job:

| program | saves | 0.3.0 | with footprints |
|---|---|---|---|
| updates 122 MiB, 150 supersteps | 3 | 7.08, 7.99, 7.73 | 8.35, 7.35, 8.18 |
| the same, with `--save-every job=10` | 15 | 7.87, 8.13, 8.14 | 8.43, 8.36, 8.32 |
| updates 8 cells, 2,000,000 supersteps | 35 to 40 | 23.2, 20.9, 21.8 | 23.3, 23.0, 21.8 |

The second row gives about 20 ms for a save of 122 MiB. The other two differ by less than their noise, which is about 10%. A save also counts one superstep's body later, and a stop takes
that much longer. With supersteps of 3 s, a stop took 8 s, and its resume named the lost variable. The flood model was stopped and resumed 33 times, in three shapes, with no false alarm and the same digest.

## What it still misses

A variable that is first used after the next boundary, or only by a stencil's kernel. After a crash, the agent's trail sees those that show before the crash.
`polder check` finds the rest.
