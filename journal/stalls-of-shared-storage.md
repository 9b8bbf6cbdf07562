# When most disks stand still together, nobody is to blame

## The problem

The manual's Slurm script puts every machine's folder on shared storage. At `40150740` a stall of 12 s there was harmless. At 75 s, machine after machine was called sick for its disk, and the job halted.
Each machine judged its disk alone. The control store has its data on the same storage, so even a real crash could not be recorded meanwhile, and that timed out too.

## Options

| option | why not, or why |
|---|---|
| a longer limit | One hung disk then costs as long, and some stall is always longer |
| compare mounts | Equal paths do not show a shared server, and racks may have one each |
| the leader counts hung disks in its reports | A disk shows a stall only while it has work. If the stall begins late in a job save, one or two stand, and they are a minority. Other pods would know nothing, and would time out on the stalled one |
| every agent syncs a file every few seconds | Hundreds of syncs a second on the storage of a calm fleet |
| **one bit in each letter, and a try on hearing it** | chosen. A calm job does nothing more |

## The rule

A disk **stands** once its task has got no further for 3 s. Every letter says so. A machine that hears it gives its own disk and the archive a task, at most once in 5 s. If those stand too, its letters say so in turn, and so the news crosses the fleet in a few hops.
A machine whose disk stands, with most of the peers that it hears, is **excused** until one cut-off time after that ends. Disks wake at slightly different moments, and the last would otherwise be sick at once.

Every halt for a wait goes through `Context::time_out`, which does nothing while the machine is excused. Hung disks and hung workers are passed over too. There is no limit, since a halt needs the same disks.

A member hears mostly its leader. If just those two have hung disks, the member is excused at first. The leader hears the others and gives up its seat, and the member then follows.

## What is left

- An archive that hangs on a minority of machines still halts the job.
- Storage that only the program uses, such as a results folder on another server, is not tried. A worker that waits for it is ended once, after `--hung-after`.
- The tests hold syncs back. No real NFS or Lustre was stalled.
