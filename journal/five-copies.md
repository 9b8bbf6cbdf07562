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

A count in the simulator (`tests/sim/memory_test.cpp`), with slow links and disks, then found four more. Nine of 60
seeds held five or six saved states, although some of those were the fault of its stand-in worker. After
these changes, 480 seeds held four.

| cause | change |
|---|---|
| While a job save was written, the root knew that one more line counted before the pods' summaries did, and named another. | It goes by its own knowledge too. |
| A leader forgot its order when the pod passed a job boundary, and named another. The workers took both. | The order stands. |
| A pod save that some workers missed stayed with the others until the next counted. | The leader names it as torn, and they drop it. |
| Orders that were older than the news of a job save made a machine read that save back from its disk. | It fetches only what it would keep. |

Runs with pauses on a loaded host found one more: a sixth copy on up to four machines of a pod, in four of six runs. Our guess was
a torn save that the workers still held. A trace showed a leader that ordered a pod save just after some workers had saved a
line, and before it knew. A line now cancels such a late order too.

A sixth copy still came in one of seven runs after that, as a job save was finished. We have not traced it. Reading the code gives two ways:

- While a line is written there is room for one more save, but the leader may give it to a pod save and the root to a line.
  Holding the second back would make steps wait for disks.
- A worker keeps its last save to compare the next with, even if that was torn and its agent has dropped it.

## Repairing a job save

After a crash, the last job save's files were read into memory to be sent, and fetched all at once. With `noise` and
seed 27 that took 7.2 times the state. Now a holder verifies its file and sends it from a mapping, and a new holder fetches one
file at a time. The same run took 5.1, because the file fitted where the next save would go. The simulator reaches one copy more.

Holding saves back until the files are whole would stop them for good if a file has no sound copy left. Streaming
to the receiver's disk would save that last copy. It is not built: through the spillway it would write everything twice.

## Why plain copies cannot go under five

A save may be dropped only when the next is on two machines. At that moment a machine has its live state and
two saves of two seats: five, and the processes on top.

| option | verdict |
|---|---|
| Drop the machine's own old copy once its partner's new save is safe | Not built. In a ring, some machine has to go first, and it still reaches five. |
| Move a part of each new save to the partner before copying it, machine by machine | Not built. It reaches 4.5 on paper, but a save would take several rounds of reports. |
| Keep the partner's copies compressed | Built, once links [squeezed](copying-saves.md#squeezing-numbers) them anyway. It gives 3.4 at `heavy`, and nothing on noise. |
| Keep part of the old save on the disk meanwhile | Not built. The promise is two memories, and it would add a synced write to every save. |
| Keep half of each of a machine's two old copies as their XOR | Not built. It gives 4.5 for any data, and one crash can still be undone from a neighbour's plain half. But every restore would depend on a third machine, and two crashes that a pod survives today would halt it. |

For lines, no order of plain copies can help. Until a line counts in all pods, a pod must survive a crash with its old
save. From that instant it must do so with the new one, and it hears of that later. So it holds two copies of both, and the
mean over its machines is five. With noise, the target is missed by the processes' own memory, 1 to 3%.

The arena's slots are powers of two and never change size, so a squeezed piece in its own slot would often save nothing.
The pieces are cut into cells of 4 KiB, in slots of the size that saves use (`src/os/compression/cell_store.hpp`). A machine that takes over
a seat expands them 32 MiB a turn, so that it does not fall silent.

## The interval

A save costs about 0.2 s, so Young's interval is 9 s, and saves came every 12 s. With 2 s for the restart and 1 s
for copying, a crash could cost 15 s. Where the best interval is under 13.5 s, we now take 4.5 s. By Young's
formula, saves and replays then take 5.5% of the run and not 4.4%. That buys a bound, not goodput. The nine
crashes before cost 6.4 s to over 15 s, and the eight after 2.6 to 8.6 s.

That rule jumped: at 13.5 s the interval tripled, so one slow save could take a crash from 8 s to 17 s. We weighed
three continuous rules by Young's formula, for a crash every 211 s.

| rule | saves of 0.2 s | of 0.55 s | of 2 s | of 0.2 s, a crash a day |
|---|---|---|---|---|
| Young's interval | 9.2 s, loses 4.4% | 15 s, 7.2% | 29 s, 14% | 186 s, 0.2% |
| 4.5 s, or ten times the cost | 4.5 s, 5.5% | 5.5 s, 11% | 20 s, 15% | 4.5 s, 4.4% |
| nearest to 4.5 s, down to a third of Young's | 4.5 s, 5.5% | 5.1 s, 12% | 9.7 s, 23% | 62 s, 0.4% |
| the same, down to half | 4.6 s, 5.4% | 7.6 s, 9.0% | 15 s, 17% | 93 s, 0.3% |
| 4.5 s while Young's is under 11.5 s, rising to meet it at 15 s (chosen) | 4.5 s, 5.5% | 15 s, 7.2% | 29 s, 14% | 186 s, 0.2% |

Half was our first choice. [On real machines](slow-networks.md) saves were dear, and it gave up goodput for a bound
that it could not reach anyway.

The 4.5 s later became 7 s. At `district` a save costs 0.15 to 0.3 s, where by the formula 4.5 s loses 4.4 to 7.7% and 7 s
loses 3.8 to 5.9%. `heavy`'s crashes had cost at most 6.8 s, so the bound had that much room. The rule now never
loses a fifth more than Young's.

Pods also saved alone only after twice the interval, unless the current job superstep had already outlasted it. They now
go by the last job superstep too.

[The rule has changed again since.](when-to-save.md#the-interval)

## The first two saves

The first line came right after the program's first superstep, with no memory warmed, and stalled for 380 ms. Its
clock now starts when the workers first move. The second save could come 0.3 s after the first had counted, and
stalled for about 200 ms. The program's start takes no memory, so its stock is now taken right after the first.

## An order that crossed a line

Other changes shifted the simulator's timing, and its count then found one of the untraced sixth copies. An order for a pod save reached one worker just after it had saved a line, so that worker alone obeyed it.
The leader had dropped the order by then, and never named the save as torn. It now does so as it drops the order. Our first fix did that for every order, and made a pod drop its part of a fixed line, on which the job then stood still.
