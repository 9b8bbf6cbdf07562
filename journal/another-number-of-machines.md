# Resuming on another number of machines

A lab that has lost machines, or been given more, had to start again. The shape stays, so ranks and pods do, and only the seats change.

## The saves

An image holds states and publications by rank, but logs by seat. So a save can be regrouped if no pod needs a log: a job save, or a job superstep that a halt
wrote in all pods. Each new seat's occupant fetches the former images, and makes its own. From there the usual rule copies it. File names hold
the count of seats, so both sets lie side by side until there is a newer job save.

A tool that rewrites the files would need all disks in one place. Having every holder regroup would read each file three times.

## The stencil

A stencil's cells are with one captain for each seat.

| option | flaw |
|---|---|
| Keep the old captains | Fine on fewer machines. On more, the new ones idle |
| Move the cells in extra rounds | A resume tells by the number of a round whether its lines were printed. One more round repeats or drops lines |
| Move them in extra rounds of the pod | In a shape of one level, those are the job's |
| Every old captain tells every new one its box | Millions of packets and links in a large fleet |
| Two ordinary legs with given cuts (chosen) | Some cells travel twice |

A leg already moves cells between any two sets of boxes. The first goes to equal areas among the old captains, which the new ones can work out. The second goes to equal
areas among the new. The kept copy of `keep` may be older than both, so a save names its captains, and a `revert` may begin the move again.

The count of rounds is also why legs keep the length that was planned for the first run's machines. On four times as many, the gaps are twice as wide as planned.

From one machine to three is the worst case, since a lone machine plans the longest legs. At `7db498c`, on three cores of a busy host, `--synthetic wet --cells 2000 --steps 4000`
in shape `3` took 7.9 and 8.2 s on three machines from the start. Stopped on one machine at superstep 3 and resumed on three, it took 9.7 and 9.3 s more, with the same digest.
The old captain steps most of two legs alone, of about 16. A long run was not measured.

## What the simulator found

In a large fleet, a machine that did not know a pod took its start for a line, and lent that where the pod wanted the same superstep as a halt had written it. The occupant then
made the wrong image without end (seeds 918 and 1100, before `26268d7`). Either file now serves.
