# Launching as a tree

## The problem

The launcher made one ssh or `srun` for each agent. At 4,096 hosts that is 4,096 handshakes and connections on one machine, and it refused any more, so there was no room for a spare.
Each agent sent its whole report five times a second, with the views of several pods: by projection 106 MB/s. Merging them would take 0.3 s, and was due every 0.1 s.

Two bugs had the same root. With 24 agents on a host whose logins take 3 s, sshd dropped some, since it allows ten at a time and the launcher began eight a second.
And hosts had to resolve the names that the launcher had used.

## Options

| option | why not |
|---|---|
| ssh's `ControlMaster` to a hub, and `ssh hub ssh host` | sshd allows ten sessions on a connection |
| ssh's `ProxyJump` | the launching machine still makes every handshake, and it does nothing for Slurm |
| agents start each other | a lost parent would orphan the lines and files of its children, which must reach the launching machine |
| one stand-in process for a block, which merges its reports | saves processes, but `drain`, `status`, succession and the locks all rest on one process and one folder for each agent |
| **a hub that only passes lines on** | chosen |

A hub keeps nothing. Offsets and receipts stay between an agent's stand-in and its relay, so a lost hub is just a broken connection, and those were survived already.
The stand-in calls again through the next of its block's three hubs. If none gets through, it logs in by itself, so hosts with no keys for each other need no flag.

The launching machine's end, the trunk, must outlive the launcher as the stand-ins do. So nobody supervises it: the first caller starts it, having won the name of its socket, and it ends with the last call.

A host with several agents is its own hub. That ends the bug of slow logins, and the pacing of logins is deleted.

A pod's member now sends no views, and sends figures once a second. Leaders send as before, and so does any machine whose standing has changed.

## Wrong guesses

- **That a relay sees its connection end.** When its hub loses power, nothing closes. Under Slurm the old relay then waited for ever beside its successor. Now a new relay first tells the old one to stand down.
- **That a host need try only the hubs before it.** The second hub then spent ssh's 10 s on the dead first one before it tried itself.

## Names

The launcher could pass addresses instead of names. But on many clusters a name leads the login node to the slow network, and the hosts to the fast one. So a host uses the launcher's address only for a name that it does not know.

## Measured

`tests/launch/measure_tree.py` made 520 hosts on one machine with 32 cores, each with its own network, folder and sshd. In one run, the job's first line came 9.0 s after the command, and all lines and results arrived.
The launching machine spent 11 s of processor time on the start. It then had 58 logins, 637 processes, 1.2 GiB and 0.7 busy cores.

## What remains

The logins no longer grow with the fleet, but the stand-ins do: by projection 10 GiB and five cores at 4,096 hosts. Half of that time is each stand-in's writing of its report, once a second.
Ending that takes the option that was passed over above, one stand-in and one report for a block.

With `--resume-attempts`, the launcher starts all agents again, with silent hosts last. Agents could resume in place, as they do under `--join`, and would then need no launcher for it. But `--collect`
takes any run that is newer than its launch's for a history that was given up, so it must first learn that a launch can hold several runs.
