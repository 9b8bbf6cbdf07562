# Whom to wait for, and who gets a spare

## An evicted machine keeps its copies

The next section is how it was. All its rules served one guess, made before an eviction and from partial knowledge: whether the silent machine has
the last copy of something. Observed values then needed a second such guess, and that failed in seed 529.

Now a view lists the evicted until the copies are whole, and one that wakes serves them as a draining machine does. The detector asks only for silence
and a witness. The next leader has every survivor's report, so it knows what it lacks, and only then waits. That took 183 lines out of the protocol: the three
sources of inventory, the stakes, the witnesses' holdings, the wait for a lent third copy, the leader that stopped taking reports, and the plea for observed values.
The members' word on what was promised [went later](which-save-counts.md), with the rule below on a single former member.

- **The price** is a rollback where two machines of a pod stall together. Before, the pod stood still until they woke, and lost nothing.
- **A pod that is left on one machine** must let its former members go, since they may be the only spares to come. It first fetches what only they have.
  Our first version let such a pod take part in a job save, with too few copies. Six of about 4,000 schedules that favoured overloads and cuts caught that.
- **A start may rest on a former member**, and that may die before it has handed the save out (seed 1004246). The leader then makes a new view, and chooses again.
- **A halt that was proposed before the eviction** was tried again under the new view, which the machine now outlives (seed 22094). It is withdrawn.
- **One former member is never waited for** unless the base is missing. Survivors can vouch for two different torn saves, and a single crash would then cost 45 s.

Committing each save to the store would remove the members' word too. We did not build it: saves would stop while the store is down, and
the guesses that it was meant to end are gone.

## The last copy

A silent machine may be dead or stalled. Evicting a stalled one throws its memory away, and waiting for a dead one
costs 45 s. The first rule waited for the last holder of any save, and one crash during a save then held the job up.
The second waited only for the base, and lost saves that had just counted. The third waited for any save while the
pod restored its copies. It was wrong in both directions:

- It took "restoring" from the last orders, and a view that had not started yet had none. So a pod that had
  announced a line evicted two machines in turn, and the root committed a line that was gone (seed 2252710). A new
  leader had the same hole, since it saw only whole saves.
- It waited for saves that had never counted, for lines behind the base, and for job saves that were on other disks.

What matters is whether a save was *promised*: counted, or announced as a line. The leader knows, but it may be the
machine that was lost. We weighed three sources, on paper:

| source | flaw |
|---|---|
| the last orders | They lag the promise by a message, which is the race itself |
| the view in which each save was taken, and its holders then | The image would have to carry the view, and its format is fixed |
| each member's word | None found. It costs 8 bytes in a report |

A leader promises a save only after every member has reported all its images of it. So each member knows a bound,
and the lowest bound in the pod holds. Witnesses also list what they hold, which covers stale orders and files.

The bound only pruned the saves that somebody had listed. In a pod with fewer seats than machines, a majority may hold
no image at all, and then it listed none and evicted the last holder (seed 20147981, favouring overloads). Now a bound
beyond every listed save is itself a reason to wait for a machine that has not spoken.

Trusting a file in the next pod brought two new faults. The third holder depends on the domains of the first two, so
after the eviction the pod asked the wrong machine (seed 10208187, favouring overloads). It now asks the whole next
pod in the end. And that pod could evict the holder before the file was read, so it now waits for such a machine too.

The stakes are weighed when an eviction is proposed, but the store may commit it while its answer is lost. If the suspects
wake meanwhile, the pod goes on saving in a view that is over. One eviction leaves such a save a copy, and two may not
(seed 31065956, favouring overloads). Evicting one machine at a time would cost a view for each crash of a burst. So a leader
that has proposed several takes no more reports, and proposes until some next view is in. That costs a rollback
where the first request was lost and all the suspects woke.

A vote for a line can still be on its way when its pod really loses two machines. The root then commits a line that
was whole when the vote left, and the job halts at its job save, as it may after two crashes. To make that rare,
the root ignores votes from a view that has been replaced, and decides nothing for 300 ms after a long pause.

## Spares

First come, first served let a pod that only wanted its ranks back take the last spare from one that stood still.
A special case, that a pod on one machine takes one spare at a time, covered only two pods in the same plight.

A queue in the store, or a root that deals spares out, would add a round trip to every crash. Waiting needs no
message: a pod leaves a spare alone for longer the less it needs it. But the usual crash must not wait, and its pod
has not been watching the spares. So an empty seat is filled at once, unless the views show a pod that stands still.
In a fleet of over 256 machines a pod knows few views, so there a crash can still beat a stranded pod to a spare that
came within the last heartbeat or two.
