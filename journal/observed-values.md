# Observed values

**The problem.** A log has one copy, because a replay can make it again. A measured speed cannot be made again. The
forecast wants to cut its grid by such speeds, about once a second, and must not wait for a round trip to do so.

## Where to hold a value back

| option | verdict |
|---|---|
| The worker waits for the partner. | Simple, but each call costs a round trip, and a paused partner stops the caller at once. |
| Hold back what leaves the *pod*. | A pod-mate on another machine may use the value, and then observe something that makes sense only after it. If the first value dies, the second is an orphan. Each value would need its causes, and each outgoing batch would wait for every seat's partner. |
| Attach values to the pod's rounds. | No wait at all, but the same bookkeeping of causes, on the step path. |
| **Hold back what leaves the *seat*.** | Nothing outside a machine depends on a value that it alone has, so the seats' logs are independent. It is one queue in front of the crew. The pod's next round is later by at most one round trip. |

Only the last was built. Seat-mates do see each other's values early, through the table. So `Observed` keeps its
turn, as `Send` does: the worker first waits for its last turn to be delivered. The agent then hears of causes before
effects, and any prefix of a seat's log is a possible history.

A value is named by its worker's ordinal alone. Nothing is added to a worker's saved state, and the base trims the log.
Since [output waits for its causes](causes-on-disk.md), the log also keeps what the last job save has not passed.

## Telling a lost log from an empty one

The first guess was that whoever loses both copies of a log has also lost a save, and halts anyway. That is false when
the base is the program's start or a job save: such a pod replays without any copy in memory. It would observe afresh
while other pods kept the old values. Halting every such pod would have cost programs that never observe. So:

- Before the first value leaves a seat, every seated machine acknowledges that the pod observes. One veteran that has
  never heard so proves that all logs are empty.
- Each log is stamped with the last view in which it was the seat's. A log from view *u* is good if, for each later view,
  one of that view's two holders is present and has nothing newer. Views that a seated machine skipped never ran.

## What the simulator found

Random programs observe a fresh value each time, and the script holds a token in its place. Workers note what they read
where the interpreter has a token, and compare all notes at the end. Each value also carries a digest of what its worker
had seen, which shows an orphan.

| seeds | cause | cure |
|---|---|---|
| 76 of the first 1,500 | A pod can have more machines than seats, and the ruling looked for a log of each machine. | Go by seats. |
| 18 of 4,000 with `--favour overload,drain` | With no save at stake, stalled holders were evicted together. | An eviction waits, for up to half the cut-off, until another holder of each log answers. 0 of the same 4,000. |
| 317, 5047, 7092, 7534 | A halt left some files of a line. The resumed run took the same line again with other values, and kept the old files as its own. | A save's files name the run that took it. |

A line that is detached into a pod save has an ordinal one above its position's. Trimming by the save's ordinal dropped the first
values after it (seeds 6573, 6669 and 7461), so logs go by positions.

Found by reading: a footprint ([replay-checks.md](replay-checks.md)) may rest on a value that a crash takes back, and
would then fail a sound replay. An agent now hands back only those from before its seat's last delivered round.
