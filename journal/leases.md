# A lease fences a machine that was evicted

## The problem

A machine that stalls or is cut off is replaced, and may not know it. When it woke, its workers [wrote their old superstep over newer files](bugs/paused-machine-wakes-and-overwrites-a-newer-result.md), with status 0.
The first fix looked for a successor's note before each opening. It missed open files, mappings, children, MPI programs, and any waking after the job had finished.

## Options

A writer was stopped at a random moment, and woken after its lease had ended. It wrote again in so many of 100 trials:

| fence | late writes |
|---|---|
| none | 99 |
| a look at the clock before each write | 43 |
| a timer of the kernel that sends SIGKILL | 0 |

So the kernel must do it. The other choices were made on paper.

| question | rejected | chosen |
|---|---|---|
| which signal | SIGSTOP would cost no rollback, but the SIGCONT that wakes a machine discards it. A handler holds up only one thread. | SIGKILL |
| who holds the timer | A thread in each worker. A timer signals only its own process, and neither `fork` nor `exec` keeps it, so it covers no child. Users' programs would get a thread that they have not asked for. | One tiny process for each machine, the **fuse** |
| how long it lasts | Less than `--dead-after`. Two pauses of 200 ms and a heartbeat leave about 100 ms of that, and a stall of a whole host, which evicts nobody, would kill workers. | 0.9 s more. A successor waits out the difference before its first change |
| what renews it | Any letter. Two machines that are cut off together would keep each other's leases. | The leader must hear all members, and a member the leader, whose orders carry the longest silence. So a lease lapses little before its pod would roll back anyway |

The fuse holds the writing end of a pipe. The agent opens the other end once for each process that changes files, with that process as its owner and SIGKILL as its signal. When the timer kills the fuse, the kernel kills them all.
That needs no privilege and nothing inside the processes, so it covers static tools and MPI programs alike. It starts with the first such change, so a forecast has none.

The first letters after a long silence may have been under way since before the eviction. So they renew nothing for two heartbeats, in which the new view arrives.

## Zarr stores and the forecast

Their writers put whole drafts in place by rename, and keep their own order. A late chunk has the bytes that its successor wrote, as no write rests on a value that could be taken back. So they take no lease, wait for no predecessor, and outlast a suspension of any length.
Like all questions, theirs go unanswered while the machine has no lease.

## What it costs

- A suspension of the whole job for over 1.6 s rolls back each pod that has a file open for writing. That is no symptom, so no number of them makes a machine sick or fails the job.
- After an eviction, the first change to a file waits until a second after the new view. The worker's start takes part of that.
- While processes are wired, the agent looks at their descriptors five times a second. It lets go a second after the last change, once none holds a file.

## Children

A child is wired when it asks to write or starts a program under a wired worker, and otherwise at the next look. Its ancestors are wired too, or the worker would take the child's death for that tool's failure.
A program that will lack the preloaded library takes the lease as it starts, and keeps it until it ends.

Testing this showed a second hole. A rollback killed the worker but not its children, and one that was writing went on beside the successor. The fence now ends those. Our first version did so at its next look, which came too late.

A command of an MPI program's `system()` is never wired, nor is anything that it starts. It runs once and to its end, and a replay waits for its status. At first it was wired, and the fuse cut it short when a halt ended the agent.

## What no lease can do

| case | why |
|---|---|
| pages that a woken NFS client writes back | They belong to no process. Only the file server could refuse them, and NFS offers users no way to ask for that. |
| a virtual machine whose clock stood still too | Nothing inside it can tell that time has passed. If its clock jumps instead, a running writer has until the fuse has been scheduled and has died. |
| a watcher that is refused by a firewall, while the machine lives | It is evicted at once, so its lease may outlast the successor's wait by `--dead-after`. |
| the agent's own rename of a draft, if it stalls between its look at the lease and that call | The fuse does not kill the agent, which must hand out its copies when it wakes. |

None of this has run on NFS or Lustre.

## Checks

`seat_lease_test.cpp` draws pauses and cuts for a pod of five on virtual time. No train of 200 ms pauses and no stall of all machines under `--dead-after` ends a lease, and in 2,000 draws each victim's lease ends before its successor's begins.
`test_leases.py` wakes real writers: a descriptor, a mapping, a child, an unheard child and an MPI program.
