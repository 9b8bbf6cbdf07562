# A machine holds two saves, and no more

## The problem

With 512 MiB a worker, a machine may take five times its state, and a crash may cost 10 s. The host's
total suggested 5.04, and 5.9 around a crash. Measured for each machine (`bench/machine-memory`), it was 6.05 on all
of them. Three of nine crashes cost over 10 s.

## Where the extra copies came from

Each was found as a step of about 512 MiB in a machine's peak, or by reading the code after one.

| cause | change |
|---|---|
| A line is ordered long ahead, so the worker took memory for it while a pod save was still being copied. | The agent says when there is room. |
| A line came on top of a pod save. | The round that ends in the line waits until that save counts. |
| A pod save that had been ordered came just after a line. | The line cancels the order. Holding the pod instead would make its steps wait for other pods. |
| A crash left half a save, or half a transfer, until the next save counted. | The next view's first orders drop them. |
| A line stays until it is on all disks, with a third copy beside it. | Third copies are written first. Then there is room for one more save, and the next waits for the disks. |

We first allowed no save at all while a job save was written, which left a gap of 11 s. Allowing one still left
9.7 s, because eight machines share one disk here.

## Why not under five

A save may be dropped only when the next is on two machines. At that moment a machine has its live state and
two saves of two seats: five, and the processes on top.

| option | verdict |
|---|---|
| Drop the machine's own old copy once its partner's new save is safe | Not built. In a ring, some machine has to go first, and it still reaches five. |
| Move a part of each new save to the partner before copying it, machine by machine | Not built. It reaches 4.5 on paper, but a save would take several rounds of reports. |
| Keep the partner's copies compressed | Not built. It would give 4.4 on wet cells, for 0.7 s of CPU time a save ([copying-saves.md](copying-saves.md)). |

So the target is missed by 1 to 3%, a fixed 25 to 70 MiB.

## The interval

A save costs about 0.2 s, so Young's interval is 9 s, and saves came every 12 s. With 2 s for the restart and 1 s
for copying, a crash could cost 15 s. Where the best interval is under 13.5 s, we now take 4.5 s. By Young's
formula, saves and replays then take 5.5% of the run and not 4.4%. That buys a bound, not goodput. The nine
crashes before cost 6.4 s to over 15 s, and the eight after 2.6 to 8.6 s.

Pods also saved alone only after twice the interval, unless the current job superstep had already outlasted it. They now
go by the last job superstep too.

## The first two saves

The first line came right after the program's first superstep, with no memory warmed, and stalled for 380 ms. Its
clock now starts when the workers first move. The second save could come 0.3 s after the first had counted, and
stalled for about 200 ms. The program's start takes no memory, so its stock is now taken right after the first.
