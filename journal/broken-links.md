# Of two machines that cannot reach each other, one gives way

## The problem

Measured at `40150740`, with two spares idle and `--resume-attempts` set:

| fault | what happened |
|---|---|
| two pod-mates cannot reach each other | a halt after the cut-off time. Each resume seated the same two, and no superstep passed in 201 s |
| one host's switch port drops jumbo frames | four halts, and no result |

The failure detector evicts only on a witness's word, and every witness heard both machines. Waits were already judged by their progress, but could only halt the job, since "nothing tells which end is at fault".
The simulator accepted such a halt, so it could not find either.

## Options

| option | why not, or why |
|---|---|
| route round the link, as Nifty does | Saves and halos would take two hops for the rest of the run, and every message kind would need a route. It does nothing for a wrong MTU, where all of a host's links are bad |
| whoever notices gives way | A wait is judged at one end only, so an innocent neighbour of a bad host goes, and then the next. In a cut between pods, the store's pod would give up machine after machine |
| the bad end leaves by itself, as a sick machine does | A view of a large pod is itself a large frame. A host with a wrong MTU cannot propose one, and may never have had the plan |
| the bad end exits, and is noticed as a crash | It may hold the only copy, if the link is to the spare that replaces a crashed pod-mate |
| **a trial through witnesses, and eviction by the loser's pod** | chosen |

## The rule

`src/protocol/membership/link_judge.hpp` has it.

1. A second without progress is only a reason to look. The machine sends that peer a **sounding** of 10,000 bytes in the bulk lane, once a second. An echo ends the case. A calm job sends none, and a machine has one case of its own at a time.
2. Without an echo, it sends small words through the failure detector's witnesses, which keep nothing. If none comes back, this is a crash or a cut, and the older rules apply.
3. Both ends sound the witnesses too, and tell each other how many links they find broken. Verdicts of the last five minutes count, so a machine that has won once loses the second time.
4. After 3 s plus `--dead-after` of such talk, the one with more goes. The wait is that long because a cut that heals leaves old connections in TCP's back-off for up to 4 s, while a witness's new one works at once.
5. The loser's leader and deputies are told in a small letter, and evict it. No halt for a link is declared meanwhile.

So the hints that start a case need not be exact. A missing first report, missing first orders and an overdue poll for observed values are only **doubts**, which can halt nothing.

## What the simulator found

It now draws a partial cut within the promise, for four cut-off times, and then accepts no halt. With that fault favoured:

| version | failed | cause |
|---|---|---|
| first | 7 of 300 | the winner's stalled wait outlived the eviction, and halted the job 0.1 s later |
| waits for an evicted machine are forgotten | 7 of 1,500 | the pod started from a newer save that only the loser had, and could not send |
| | 3 of 1,500 | the poll for observed values had its own time limit, and raised no suspicion |
| the loser reports no save beyond its base, and doubts are added | 1 of 2,000 | the loser went on offering its publications |
| it offers none | 1 of about 4,000 ordinary schedules | it had the newest log of observed values, and was chosen to send it |

A machine that has given way now hands out only the saves that it is asked for, and is otherwise like one that has crashed.

Seed 2000000746 halted for a sound link. Only a `Fetch` settled the wait for an offer, but a holder that lacks no piece answers `Mirrored` at once, so that wait was left to lapse after 4 s.
A pod rolled back twice, and offered the same publication at 0.8, 4.6 and 6.9 s. Each offer was answered within 5 ms, yet the three counted as one stall of over 6 s.
The wait now also ends when the holder is known to have the publication. Of 180 schedules, that changed the events of this one and one other.

## Cost

On real agents in network namespaces, the forecast stood still for 6 s at a dead link between pod-mates, in one run. The pod then rolls back once.
A loser that stays broken is tried again after 30 s, 2 minutes, 8 minutes and so on, if a pod needs a spare, and each try costs those seconds again. The spares' roll call uses small letters, so it does not catch a wrong MTU.

A link that passes only one lane's connection is [dialled again](bugs/a-stuck-step-connection-halts-a-calm-job.md), and then one end gives way.
