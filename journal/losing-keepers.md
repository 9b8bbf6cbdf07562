# Losing keepers, and who can take their place

## Two keepers, a moment apart

Two keepers that died together cost a job with `--resume-attempts` a halt after 5 s. With 0.08 to 0.6 s between them, it stood still for 61 s.
The first had been evicted by then, but its member was not yet replaced, so the second took the quorum with it.
The rule for a quick halt needs two silent seats in a pod, and there was one.

| option | verdict |
|---|---|
| A pod waits only 4 s for the store | Three other places wait for it too. And a store that is only electing or overloaded would halt the job, at a large start again and again |
| Halt once the store has been down for 4 s | The same, and members that hang under live agents come back by themselves after 8 s |
| Envoys count the keepers that are gone (built) | It rests on evidence: a keeper is silent, or the agent at its address has never had a member of this store |

The halt now comes after 5 to 6 s. Six machines with no spare stepped again after 13.0 and 13.7 s, of which 3 s are the wait for stragglers, and about 4 s founding without the join hosts.

## Any pod can keep the store

0.3.0 told all machines of all views in fleets of up to 256. Envoys ended that, and so only pods 0 to 2 could keep the store.

| option | verdict |
|---|---|
| Announce all views again | 200 KB to each of 4,096 machines after a crash in every pod, or two kinds of fleet |
| Each machine looks up further pods when the first three will not do | Their answers differ in age, so two pods could each wait to become the keepers. A fleet that has lost one of three racks would poll all pods |
| The root announces one further pod and its view (built) | The root already follows all pods. It costs nothing until it is needed |

## Elders are the voters

Elders were 15 machines, fixed for a run. A job whose machines had all been replaced in turn could not found a store. The root now announces the addresses of the voters by the same key, and every record follows.
Putting them in each heartbeat would have cost 300 bytes there.

Disks can then have different lists, and two elders could each wait for the other to propose. So each says whether its own list lets it, and the first of those does.
With an archive, which has a vote, half of the elders are enough.

## A new root that was evicted alive

At 1,040 agents on one host, pod 0 took 20 s to roll back after its root was lost, and then evicted five live machines. Those logs are gone.
At 130 agents on four cores, the new root itself was evicted after 22 s. With busy loops beside the agents that happened every time, and the root's thread of handshakes never rested.
It takes its 63 handshakes a step at a time, so they all end together. When that took over 5 s, both sides gave up and began again.

| change | connections accepted in 30 s, with 120 busy loops | evicted |
|---|---|---|
| none | 546, and no link opened | yes |
| a handshake gets 60 s, and the kernel's probes find a cut (kept) | 283, and links opened | yes |
| and fewer repeats to a machine that is not heard yet (dropped) | 307 | yes |
| or members wait for the leader to call (dropped) | 326 | yes |

So a leader with 2% of a core still misses `--dead-after 10`, since its handshakes need 0.2 s of CPU. We were wrong twice about what else it was doing.
Without the busy loops the root was then replaced with one rollback, in one run.

We also found that a witness with a cold link confirmed a silence after 250 ms whenever `--dead-after` was as long as a link's time to wake, as in that test. It now waits out that time.
