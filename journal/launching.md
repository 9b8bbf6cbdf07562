# Launching on other hosts

**The problem.** One command must start a cluster over ssh or Slurm, and the program's lines, the events
and the results must come back to one place. Yet the launching machine must not become the one whose
loss ends the job. The options below were weighed by reasoning, and only the chosen ones were built.

## The connection

| option | why not |
|---|---|
| `ssh host polder run ARGS` | The remote shell parses the arguments, the key needs a second route, and a broken connection loses every later line of the root |
| one `srun` step for all nodes | ties the agents' fates together, and a lost agent cannot be started again alone |
| the launcher reads all connections itself | killing it silences the job, which under `--local` it does not |

Chosen: a stand-in process for each agent on the launching machine, and a relay on the agent's host. The
agent writes its output to files and the relay follows them, so a new connection carries on from the
offsets that arrived. The stand-in holds a folder and a report as a local agent does, so `status`,
`stop`, `drain` and the page needed no second implementation. The price is two local processes for each
agent. Messages are lines of Base64, because `srun` forwards lines and login scripts print their own.

An agent's folder is the first `diskN` that nobody has locked. Naming it after the host fails when a
later Slurm allocation has other nodes on the same shared disk. Naming it after the host's place in the
list fails when the list is reordered and disks are local.

A wrong guess: that `sinfo` would call a failed node `down`. That held for an idle node, after 20 s with
`SlurmdTimeout=10`, but not for one in an allocation, and the first Slurm test waited for ever.
`scontrol show node` says `DOWN` for both. The survivors had taken over the node's seats long before.

## Results

Copying once at the end would lose the files of a host that fails, and show no frames meanwhile. So
relays send changed files every 2 s. A marker file tells a host that it shares the folder, and then it
sends nothing. The first version left the marker behind when the launcher was killed; the next launch
now removes it.

## The archive

If every machine offered the archive's files to the planner, the plan would name every machine as a
holder of every seat: 65,536 entries at 256 machines, all in one etcd value. If only the three founders
could read them, all state would pass through those three. So the founders offer the files, and a
machine with an empty disk reads its own directly, without listing them. Files are verified when they
are read, by the machine that needs them.

Deletions on the disks are not mirrored. A survivor that takes over a seat already has the seat's file
and does not write it again, so a save can count on the disks before it is whole in the archive. One
machine deletes old saves, once it sees a newer one whole.

## etcd in the package

Depending on `etcd-server` starts a service. Stopping it from an install script could stop one that the
machine's owner wants. So the package carries a copy of the binary.

## Folders on a file system whose locks stay on each host

Relays took the first folder whose lock was free. On BeeGFS by default, every host finds `disk0` free. Naming folders after hosts would
cure that, but a resume on other nodes would then not find the saves. So a relay also makes a directory named after the run inside the
folder, which only one host can do, and leaves its machine's name there. The test drops each lock before the next claim. No real BeeGFS was tried.

## The same command on a finished job

It used to start anew, so a requeued batch script spent the whole run again. A refusal would be safest against stale results, but it would
turn a finished job's status into `failed`, and fail that script. So it exits with 0. That is only right while the inputs are the same: a
daily forecast gives the same command after a feed has replaced its rain. Each machine therefore keeps the list of what the job read, and any that
finds a change makes it a new job. With only an `--archive` left there is no such list, and the job counts as finished.
