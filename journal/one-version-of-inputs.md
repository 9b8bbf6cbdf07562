# One version of a job's code and inputs

## The problem

At `b48aecc` a job checked its program's file, and 32 MiB of samples of each declared input. Four small programs showed what that
missed, each with exit status 0:

| change | result | right |
|---|---|---|
| a script or a `.toml` argument is edited, and a worker dies | 4860 | 3600 |
| a Python module is edited before a resume | 5460 | 3600 |
| one byte of a 33 MiB input | 5460 or 4830 | 3600 |
| a wall in a 67 MiB terrain | a depth of 0.104 m | 1.011 m |

And what it did catch, it caught by failing. A feed that overwrote its rain file made the next crash fatal.

## How a worker gets the old file

These were reasoned. Only the last was built.

| way | why not |
|---|---|
| `job.input` returns the copy's path | No existing program would use it, and it cannot cover a script, which is read before Polder is imported |
| rewrite the arguments | A scenario finds its terrain, and a script its modules, beside its own path. An argument may also be an output |
| bind mounts in a private namespace | It needs user namespaces. A rename over the original, which is how feeds and editors write, detaches the mount |
| seccomp notifications | It would cover static programs and the loader. But every `stat` of the system's own files goes to the agent, and a process can have only one listener |
| **a preloaded library** | It misses static programs, raw system calls and the loader |

So native code is checked and not copied, and a worker that lacks the library is held to the files themselves. Seeing the open also
settles which arguments are inputs: those opened for reading and never for writing. The library is inside the `polder` program and
reaches workers as a sealed memory file, as the copies do. So there is nothing to install, and nothing in `--dir` to clean up.

Python never opens the source of a module that it has compiled: it compares the time and size. So a `stat` counts as a read of a script.
A copy's time is made from its digest, since otherwise a worker could leave old code in the user's cache under the new file's time.

## Where the truth lives

- **In each worker's save alone.** Nothing new travels. But a crash before the first save loses it, and with cuts that move, a worker
  reads blocks that only another has read.
- **One key for each file, by compare-and-swap.** A terrain has tens of thousands of blocks, and each would be a transaction that a
  worker waits for.
- **Batches that are only ever added to the store.** Chosen. The watch gives all agents one order, so the later of two machines finds the conflict.
  A worker does not wait for the store when it reads: its agent holds back what it says until the batch is back. The store dies with the run, so
  the agent also puts the ledger into each save. A program that reads no file, such as a synthetic forecast, causes no entry at all.

## Digests of blocks are not enough

Suppose block A was read before an edit that changed A and B, and B is first read after it. Every digest agrees, and the job has mixed two
terrains. So a part that is new to the job is refused if the file has changed since the job first saw it. That goes by time stamps: a
file passes if its inode is older than that moment, or its modification time is the one that was seen. An edit that restores the
time stamp, and touches only parts that are never read again together with parts not yet read, still passes. Reading all known parts
again would close that, at the price of the whole terrain on every machine whose copy has another stamp.

A first version looked for large files that were overwritten while open only at saves and at the end. Its test failed: the job
printed a wrong line, and then failed. Printed lines now wait for that look too.

## What it costs

On two cores of a 32-core AMD EPYC host at a load of 80 to 160, so these are rough. Each has 21 workers on one machine.

| | `b48aecc` | now |
|---|---|---|
| a Python job that imports NumPy and ends, four runs | 2.2 to 2.4 s | 2.6 to 3.1 s |
| the agent's processor time in it | 0.07 to 0.08 s | 0.24 to 0.29 s |
| from a killed worker to the second save after it, on a terrain of 4,200 by 4,200, three kills | 1.6 to 2.0 s | 1.5 to 1.6 s |

A Python worker waits for its agent about 120 times as it starts. The last row also spans the flood model's move to the stencil
library, so it shows only that a restart has not become slower. Nothing here was measured on a large fleet. There, each machine that reads
new blocks adds entries that all others hear.

## As it stands

The agent preloads a library into its workers, which asks it before a file is opened by name (`src/os/preload/`).
A thread of the agent answers with the file or with a copy in memory (`src/files/inputs/`). Its **ledger** has a digest of
each file or part that the job has read. What is new goes into the control store, from which every agent hears it, and until it
has come back the agent passes on nothing that its workers say. So two versions are noticed before the second has any effect. The agent adds the
ledger and the copies to each save. It also logs the ledger on its disk before it passes on a printed line or writes a record.
A digest is used again only under the same inode, size and times, once dirty pages are written back. Machines share those of large inputs block by block.
What the job writes is no input. A worker writes such a file only once the store knows that, and an agent that finds a file changed asks the store first.

[Inputs are checked as files](inputs-are-checked-as-files.md) has how edits under a reader, and arguments that are only asked about, are dealt with.
