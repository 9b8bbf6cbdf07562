# Attaching to a run, and adding hosts

## The problem

A job over ssh or Slurm outlives its launcher, but nobody could see it again. Its status stayed `unknown`, lines stayed on the root's disk, nothing was collected and no lost machine
was replaced. The same command was refused, so the only remedy was to halt the whole job. Under Slurm the launcher runs on a compute node: at one crash in 211 s among 4,096 nodes,
12% of 30-hour forecasts lose it (calculated). And a job that had used up its spares could get no more.

## Options

| option | verdict |
|---|---|
| the same `polder run` attaches if it finds the job running | A requeued script or a second terminal would then take the job from a launcher that is only slow. It would also have to judge whether the flags are the same |
| ask the hosts what runs there, and rebuild the launch from that | Needs no `--dir`, but the hosts know neither the ssh command nor the spares that never started, and the user must name the hosts again. Not built |
| ask the surviving stand-ins to hand over | There may be none, so the other path is needed anyway |
| **record the launch in `--dir`, and treat every stand-in as killed** | chosen |

A killed stand-in already had a successor, which goes on from the bookmark in the machine's folder. So attaching has no protocol of its own: it takes the lock, kills the stand-ins
that are left, and starts their successors. Its cost is that of a succession: the last few lines may come twice.

The record holds the command's words, and not the options that were parsed from them, so a new flag needs no change here. It names commands to run, so it is read only if the caller
owns it. It holds the run's key, which tells it from the record of an earlier run. Under Slurm it holds all variables, since each step gets all of the launcher's, and a login node's
would give a replacement another environment.

## Under Slurm

A relay that has seen the job end, and hears no launcher, requeues or cancels an allocation whose script's node is gone. The relay that an attach had replaced would have done so too, 10 s after
the end and perhaps in the middle of collecting. So one that has stood down does not, and the attached launcher releases the allocation itself.

## Adding hosts

The command tries each host itself: login, folder, program and network. Only then does it call the launcher, on a local socket that serves its own user. The alternative, a file in `--dir`,
would work from other machines, but the launcher would have to poll it. An added host is started like a lost machine's successor, with the addresses of live machines, since the founders may be gone.

## What remains

- The attempts of `--resume-attempts` that were used are not recorded, so an attach has all of them again.
- A job under `--local` cannot be attached. Its agents write straight to the first launcher's output.
- An attach takes one Slurm step for each node.
