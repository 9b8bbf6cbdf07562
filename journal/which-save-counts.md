# One place decides that a save counts, and one that a pod is protected

## The problem

A leader promised a save by acting on it: it moved its base, or told the root of a line. If it then died, its successor had to guess what had been promised,
and so whether silent machines were worth a wait. That took a word from each member, which was reset in each view, a flag on each save that fed that reset, a rule
that one former member is never waited for, and a second wait in case a line had been committed unheard. A base had a second mark besides, for when it could be reported.

## Options

| | verdict |
|---|---|
| Wait whenever two former members may wake | No state at all. But a second silent crash would cost 45 s even when the disks have the save |
| Commit each save in the control store | Saves would stop while the store is down, and it is the first thing to choke in a large fleet |
| Commit it in the pod (chosen) | Every member already reports at once when its orders change |

The leader lists the saves that have had their copies, and members echo that list, and the committed line. A save counts once all have. So nothing is promised that
some survivor does not know, and a next leader waits exactly when a listed save is not whole. The base is then the only mark: status, events, logs and older saves all follow it.
`SaveArbiter` has all of this.

It costs one round trip in the pod before a pod save counts or a line is put to the root, and one more before a committed line frees anything.

## What that round trip broke

Other code had relied on a line becoming every pod's base in the very message that committed it. The simulator's tests found three such places.

| seen | cause | now |
|---|---|---|
| 4 of 1,000 schedules hung | A pod whose base had passed a fixed line no longer voted for it | It does |
| A fifth saved state in memory | A third copy was fetched while the save before was still held | Files are written once the line counts in every pod |
| 21 swaps of slow machines where there had been 75 | The root named the next line before a parked pod had counted the last, and the pod went on | It waits until that counts in every pod |

The new timing also showed an older fault. A leader that moved its order to save from one level to another left both orders with the workers, and a machine held three saves.
A periodic order now cancels the last.

## Protected

The leader, the status, the agent and the command each had a part in that word, and the event did not mean what the status did. Now members report the store's health
with the rest, and `PodLeader::is_protected` is the only judge. The command still withholds it from a pod with a machine that it can see is gone.

## One way to lead a fleet

Leaders of a small fleet worked out floors, permits and the interval from every pod's summary, and those of a large one took them from the root. Now all take them from the root.
A fleet's size sets one number: how many pods' views the store announces. We kept that. If a small fleet looked its pods up too, a spare would need several reads of the store
before it could take its seat, and a machine's status would show only its own pod.
