# Racks and networks

## The problem

A launcher made each host its own failure domain, and took the first three as founders. Host files list neighbours together, so all keepers of the control store lay in one rack, and one
switch could halt the job. And traffic went wherever the hosts' names, or Slurm's `NodeAddr`, led, which on many sites is the management network. Both were found by reading.

## Racks

The protocol already keeps partners, keepers and deputies in different domains. So the launcher only passes the rack on, and orders its hosts.

| order | verdict |
|---|---|
| one host of each rack in turn | Host *n* is dealt to pod *n* mod *pods*. Where the number of racks divides that of the pods, each pod is offered one rack alone. Not built |
| **rack by rack, with founders from three racks brought forward** | chosen. Each pod gets a share of each rack |

Racks can protect every pod just when the sum over racks of min(machines, pods) is at least three times the pods. A test holds that rule against the planner's own seating for 1,000 random fleets,
in both directions. So a host file that fails it is refused before any login.

Slurm's topology is not the user's choice, and an allocation often lies under one or two switches. Refusing would break scripts that work today. So the launcher then falls back on nodes, and says so.
It does the same if one switch has most nodes, since the few others would hold all their copies.

The cost is that each pod spans racks, so its halos cross switches. That was not measured: the test hosts share one bridge.

The agent had taken its domain for its host's name, in the notes from which `--collect` tells which host owes files. It now gets that name from its relay.

## Networks

| option | verdict |
|---|---|
| a pattern for names, such as `%h-ib` | needs such names, and over ssh the host file could list them already |
| each agent picks its address, and nothing else | the others must know the founders' addresses before any of them has spoken |
| **the launcher asks each host for its address on an interface or subnet** | chosen |

Under Slurm the question travels with the one for free ports, so it takes no further step. Over ssh it is one more round of logins, and only with `--network`.
A host that does not answer goes last, so that it is no founder.
