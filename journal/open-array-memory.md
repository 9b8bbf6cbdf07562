# Open arrays stay within five states and the budget

**The problem.** In a job of several pods, a default array that changed took 11 to 17 times its state S. That was within "five times and the
log's budget" only because the budget was 1 GiB whatever the state, and the status showed about half of what was in use.

## Where it went

At each boundary above the pod a worker publishes what has changed, the partner mirrors that, and both keep it until a line counts. A line shares those pieces,
so it costs next to nothing. The least for a rewritten array is therefore a line at every superstep: two buffers, and two generations on two machines, or 6 S.

| beyond that | change |
|---|---|
| A copy for pod-mates | [Windows](windows.md) need none. |
| A line was asked for only after the second publication, and aimed some supersteps ahead. | The default budget is 3 S, in which publications count twice. One whole publication fills it, so the very next superstep is a line, and the job waits for it. |
| A seat with nothing older in its log passed a round without waiting for a line to be named. | It waits too. |
| A full log went on taking lines while a job save was written: up to 3 S. | It waits for the disks. Job saves are then spaced at 20 times that wait, or slow disks would let only one superstep through for each. |
| The arena faulted in twice each large log entry ahead of time. | Removed. It served only a log that grows into new memory, which now ends soon. |
| A worker took memory for its next save, and then published into other memory. | The publication uses it. |
| Under scattered writes, a chain of pages grew to twice its first segment, in each save and on two machines. | It is merged at a quarter more. That copies the tile for each quarter that changes, and not each half. |

A program that only changes its own tile publishes in the boundary's first round, before the agent can hold it back. That is a third generation, so 8 S. Pod saves within a long
superstep come to the same. Hence five states and three.

Peak MiB of the six machines, without etcd's 25, for `tests/faults/hoarder.cpp` with 96 MiB a worker at shape `2x3`. The bound is 768, and the processes take about 18. Single runs, on a loaded host.

| pattern | with windows only | after |
|---|---|---|
| `mix`: rewritten, read and added to | 1,068 to 1,164, in 13.3 s | 594 to 682, in 12.4 s |
| the same, with a crash | | 593 to 709 |
| `rewrite` | | 683 to 686 |
| the same, with a crash | | 681 to 788 |
| the same, with 50 pod steps in a superstep, and pod saves | | 786 |
| `boxes`: adds of 4 KiB | | 659 to 661 |
| `points`: scattered reads and adds | | 614 to 620 |
| `stream`: reads all through one buffer | | 323 to 325 |

The changes were measured only together. With 8 MiB a machine and scattered boxes, a machine takes 90 MiB, since 16 MiB of publications are not worth a line.

## Options not built

| option | why not |
|---|---|
| Log only the pieces that were read | It shrinks the log, but not the peak: the newest publication, the base and a line on its way are then three generations. |
| Let the partner drop superseded publications | With a line at every superstep, the saves hold them anyway. And a replaying pod would wait for a second crashed owner. |
| Spill all that passes the bound | A rewritten array would go to the disk at every superstep. |
| Always publish a large change in a second round | It gives 6 S for all, but each such boundary takes two more rounds, and a resume numbers printed lines by rounds. |
| Publish the front buffer itself, and take a new one for the next step | It gives 5 S, but halos are written into that buffer afterwards, and each step would map fresh pages. |

## The default's other terms

A stencil keeps little and sends much: a few MB a second, for the 7 s between lines. A budget of 3 S would make it save more often than pays. So the default is at least 256 MiB, and at least 64
of the seat's largest rounds, up to the old 1 GiB. By [the sizes of their legs](stencil-bytes.md), the forecast at `quarter` then asks for a line after about 20 s, which is later than it saves
anyway, and `heat3d` keeps about the budget that it had.

On an idle host, 20,000 steps of `wet` at `box` took 42.4, 41.5 and 41.4 s just before `78187e4`, and 41.7, 41.5 and 41.4 s with it, each with 68 saves.

**A wrong first version** had a full log wait for any job save under way. But a line may be brought forward, so that the one for the disks is still ahead, and the job then
waited for ever (seeds 222, 557 and 1108 of that day's simulator). It now waits only for a line that counts.
