# MPI's messages on supersteps

## The problem

MPI ranks wait for single messages, and Polder has only boundaries. The simple rule is that a rank which must wait ends its superstep. Wildcards are then deterministic, and a deadlock is seen at once.
But a boundary waits for everybody, so a rank that starts its work one boundary early holds the others for that work, and then waits for theirs.

Three ranks on three machines, 400 steps of 10 ms, with the start. These are single runs on a busy host, as our time over Open MPI's:

| neighbours trade by | simple rule | with pacing |
|---|---|---|
| two sends, then two receives | 1.29 | 1.24 |
| even ranks send first, and odd ranks receive first | 2.39 | 1.28 |
| a chain: send and receive on the left, then receive and send on the right | 2.23 | 1.34 |

## Options

| option | verdict |
|---|---|
| a blocking send passes a boundary | on paper it mends the second row and breaks the first, where a rank at the edge sends less |
| a thread passes boundaries while the rank computes | ranks would be truly independent of those that compute. But every superstep must then be observed, and idle boundaries take the cores. Not built |
| closed swaps between known neighbours | a receiver cannot know in which superstep its message is sent. Nor is it faster: a closed boundary cost 830 to 920 µs where an open one cost 920 to 1,000 |
| collectives take the same boundaries on all members, and `MPI_Sendrecv` at an edge takes one too | done, and enough for miniWeather, HPCCG and TRITON |
| *pacing*: learn which calls long work follows, and hold a rank there while others still talk | done |

Pacing uses the clock, so it moves messages between boundaries from run to run. Its decisions are observed values, which is enough for a replay. But two runs would match wildcards differently,
and print the lines of several ranks in another order. So whatever needs an order first waits until the job stands still. Ranks that only wait for named messages form a Kahn network,
whose state at a standstill does not depend on timing. Pacing begins by a rule that has no clock in it, and only in jobs where ranks are seen to idle.
With that wait taken out, the test that runs one program with three timings fails.

Virtual time, as in conservative discrete-event simulation, would allow pacing and wildcards together. It needs a job boundary for each distinct time at which lines were printed, which pods that run ahead would pile up.

## Pods

Opening a pod's loop in every job superstep would cost a round more for programs whose every step crosses pods. So loops open only after three boundaries that nothing crossed, and close at the first message that does.
They also close after 512 supersteps, for lines and job saves. That is a count and not a time, since the place of a job boundary orders wildcards. With slow steps a stop therefore waits long.

## What is missed

The aim was that ranks wait only for those that they talk to. They wait for their pod, or for the job. A master with tasks of uneven length runs at the pace of its longest task.
Ending that needs logged channels between pairs of ranks, and saves at cuts that are not boundaries, which is another protocol.
