# The kernel passes on the calls of a tool that lacks the library

## The problem

A statically linked tool, or one with an empty environment, opened files unheard. So a replay ran its changes again: a counter that it edits in place counted some supersteps twice, a log got rows twice, and an old edit undid another pod's later one. The status was 0.
All 12 tests of `tests/faults/test_static_tools.py` failed at `5423a332`.

## Options

Only the last was built.

| option | verdict |
|---|---|
| all pods go back at any replay, once such a tool has run | Our first plan. It restores the order, but repeats a count or an append just as a replay does. Every harmless tool would cost promise 4. |
| that, and refuse a tool that has changed a file among its arguments | It misses a name from a namelist. Stamps cannot tell a count from a write at a fixed place, nor the tool from another rank. |
| refuse every such tool | It breaks those that only read, or that make new files. |
| inotify or fanotify | An ordinary user is not told who wrote, and the news comes after the change. |
| ptrace | The parent could no longer wait for its child as usual, and no debugger could attach. |
| **a seccomp filter that passes calls on names to the agent** | Chosen. It needs no privilege, and the tool then falls under the rules that hold for any child. |

## How it works

The preloaded library already knew when it started such a program. It now installs the filter just before the `exec`, and sends the filter's descriptor to the agent. `posix_spawn` has no hook there, so it is called from a thread of its own, which takes the filter with it.

The agent turns each stopped call into the question that the library would have asked. Mostly the call then goes ahead. If the answer is a shadow, the agent makes the call itself, and hands over the descriptor or the result.
Writes through descriptors stay unheard, so each opening counts like a stream of C, and [all pods go back](going-back.md) where that is in doubt. A descendant that has the library again is not asked about twice.

`env -i` had escaped even the earlier notice, since it empties its own environment first. The library now remembers the agent's name from its start.

The checks of inputs and `--collect` do not use these questions yet, and treat such a tool as before. An MPI program's commands never run twice, and get no filter.

## A file that no save holds

A counter that was there before the job still came out as 14 in place of 7, if the crash came before any save had listed it. So it did with no tool at all: the notes had only its size.
The agent now copies such a file to the notes before its first edit in place, and a restart takes the copy for the saved version. To copy at the opening would have copied every input that Fortran opens, so it waits for the first overwrite. Only a trapped tool's opening counts as one.

## A wrapper that replaces `LD_PRELOAD`

`env LD_PRELOAD=other ./model` left the worker itself unheard, so a replay doubled a log's rows with status 0.

| option | verdict |
|---|---|
| the worker executes itself again with the library | By the time it makes its `Job`, `main` may have read standard input or appended to a file. Not built. |
| trap its calls, like a tool's | Writes through descriptors stay unheard, and all pods would go back for them. Not built. |
| **the wrapper's own copy of the library puts itself back at the `exec`** | Chosen. It does so for whatever inherits the channel's variable, which a worker removes when it joins, so the worker's tools are treated as before. |
| refuse | Kept for what the library cannot see: a static wrapper, `system()`, a set-user-ID program. |

## Costs

Such a tool waits for the agent at each call that names a file outside the system's folders. Its descendants gain no privileges, so `sudo` fails under it. If it outlives its agent, those calls fail with `ENOSYS`.

## What remains

| case | what happens |
|---|---|
| the tool is set-user-ID or has 32 bits, the agent may not read its memory, or a container forbids the filter | It leaves a note, and a restart that would run it again fails by name. At first all pods went back, which repeated a count in silence. The note is not seen from a host that does not share the working directory. |
| `io_uring`, a 32-bit program that a trapped tool starts, or an `LD_PRELOAD` that is set to nothing | It is not heard. Tests use the last to stand for somebody else. |
