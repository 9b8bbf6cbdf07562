# What the agent costs in a calm run

## The problem

On two-core machines with 21 workers each, in supersteps of 0.2 to 0.8 s, the agent's main thread took 5 to 11% of a core and its
bulk thread 3 to 5%. A wake-up there finds cold caches and costs 150 to 250 us. The profile is flat: the scheduler's switch comes first
with 11%, and no function of ours has 1%. So the number of wake-ups is what counts. `strace` showed two sources:

- the turn's timer, 100 times a second, each with a whole `think()`, although a calm machine has only heartbeats to send;
- each worker's part of each round that goes over the socket, and its footprint and account: five or six messages a superstep.

## What each change gained

`polder run --shape 2x30 --local 6 -- polder-flood --synthetic wet --cells 2400`, on 4 cores of an overloaded host. The figures are for
the main thread, from its `schedstat` and voluntary switches over 6 s, as the mean of the six agents. There were three alternating runs.

| | wake-ups a second | CPU, ms a second |
|---|---|---|
| before | 173, 177, 189 | 19.0, 19.1, 19.1 |
| turns of 50 ms at ease (72181be) | 124, 120, 110 | 14.3, 14.8, 14.1 |
| and only a round's last part rings (3f3bf3d) | 80, 90, 80 | 13.8, 13.7, 14.1 |

The first row is from a few commits earlier, one of which takes fewer saves.

**Turns at ease.** The machine says when its next turn is due. It goes back to 10 ms after news, during reads, replays and drains, with
a pressed log, as a witness, and as soon as a watched machine's silence could become suspicious within 50 ms. So a suspicion begins when it
did before. The price is that a lost message is asked for after 50 to 100 ms, not 50 to 60, and that one heartbeat can follow the last by
150 ms.

**The last part rings.** On a crowded machine the agent no longer watches its workers' sockets. A worker marks its desk when it has
written, and rings the table's bell if its part completes the round or the message cannot wait. Whatever is marked is also read in every
turn. This removed 30% of the wake-ups but only 4% of the CPU time, which is about the noise. The overloaded host already delays the agent
until several messages have come, and the last part now pays for reading all of them. It should gain more where a wake-up is dear and
prompt, but that is not measured.

Wall time could not be told apart here. With `--cells 1200 --steps 5000`, four pairs took 4.97, 5.54, 4.62 and 4.48 s without the second
change and 4.98, 5.75, 4.54 and 5.26 s with it. The workers' own CPU time moved in step, and the cores were equally busy.

## Wrong guesses

- `think()` after every message: inputs already shared one advance, and round messages did not stir it.
- Squeezing what is already squeezed: the estimate that declines it is 0.4% of the agent's samples. The bulk thread's time is copies
  and the kernel's.
- Polling: it happens only while all workers wait.

## Not tried

- A seat that waits for a slow neighbour asks every 100 ms, and the neighbour answers with a pulse. Asking less often would also slow
  some recoveries.
- The threads for status and save files take 6 to 7 ms a second.
- `SO_RCVLOWAT` on the bulk lane, so that a large frame wakes its reader less often.

## What the new timing found in the simulator

Seed 238 called a resume wrongly refused after three crashes had taken all three copies of one seat's file. The check had put
one seat's file of a line together with the other seats' files of the detached save at that superstep. A pod starts from one save,
so the check now asks for that (c9c47c5). Those files do hold the same states, so a resume could learn to mix them.
