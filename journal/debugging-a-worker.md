# Debugging a worker

## The problem

In a trial by a modeller, a segmentation fault gave three tries, two sick machines and no stack. A hang named the rank, and no more. A worker at gdb's breakpoint was killed at `--hung-after`.
A write beyond a tile's row went unseen under AddressSanitizer, and made 10.7% more water.

## Stacks

| option | verdict |
|---|---|
| the agent runs gdb or eu-stack | few compute nodes have them, many forbid ptrace, and a crashed worker is gone |
| libbacktrace in the worker | one more library on every user's link line, and it opens files from a signal handler, through the library that reports opens to the agent |
| `backtrace_symbols_fd` | no names without `-rdynamic`, and no lines |
| **the worker prints addresses, and the agent runs addr2line** | chosen |

The handler only unwinds and writes. The agent names the frames in a process of its own, and holds back the news of the crash meanwhile, for at most 10 s, since the job may end with it.
It does so once for each stack, so a rank that always crashes at one place costs that time once.

A live worker is asked by SIGURG, sent to every thread of the process and its descendants. The worker may lie beneath a shell, and any other signal would kill that.
`polder stack` sends the rank in a queued signal, which stand-ins and relays pass on, and the answer comes back in the machine's report. So it needs no new channel, and only the job's user can ask.

A first version only set `SA_RESTART`, which does not cover `pause`, `sleep` or `poll`. A test's worker that hung in `pause` woke up when it was asked, and finished the job. So the agent now reads each thread's
system call from `/proc`, and sends its number with the signal. The handler goes back into that call if the thread is still at the same place.

## Hangs and debuggers

A hung worker is killed at the verdict, too soon to answer. So the hang watch has it examined 2 s before, or at half of a shorter limit. The verdict comes no later than it did.
If a debugger holds the worker then, the agent reports a sign of life in place of a stack, and the count begins again. Nothing polls.

## Rows

The sanitizer is in the user's program, and intercepts the library's `memcpy` too. The library copies whole pages for saves, so margins that stay poisoned would be reported at once.

| option | verdict |
|---|---|
| lift the poison at each call into the library | a pass over all rows for each `get` |
| a second mapping of the tile for views | private memory cannot be mapped twice |
| **poison as a writable view opens, and lift when the library next asks for that buffer** | chosen |

So it can miss a write, and reports no use by the library. The padding that kernels may use on purpose is the only room there is for poison, so such kernels need the sanitizer's own switch.
