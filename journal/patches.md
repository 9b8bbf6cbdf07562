# Scattered writes are published as words, not pages

## The problem

In `hot`, a worker gets about 125 adds in a step, and each changed a 4 KiB page that the boundary then
compared, copied and later merged. In a profile on a loaded host, `memcmp` and `update_chain` were the
two largest entries, 11% of all CPU time and a third of the workers'. A scatter-add of 1,000 elements
within a pod took 1.6 ms, against 0.6 ms for one element.

## Options

| option | verdict |
|---|---|
| Smaller pages | Not built. Saves would pay for the longer lists of runs. |
| One hash table of changed words | Not built. It is copied whole at every step, and a read of a region would probe it for each word. |
| Sorted patches over the pages, merged as they grow | Chosen. A step costs what it wrote, and a region is one search and a scan. |
| Readers wait at the owner, with no second round | Not built. It would save about 0.2 ms a step, and change what a passed round means to saves and replays. A worker that wrote now publishes only in the second round. |

The scatter-add now takes 0.7 ms. Looking through patches moved 6% of the CPU time into the agents, in
cache misses, and prefetching 16 reads ahead brought that to about 4%.

## The wrong guess

We expected pages to be most of `hot`. They were not: the agents spend over half of all CPU time, with
a flat profile of system calls, TLS and `malloc`. Every worker asks all 11 other machines at every step.
A cache of read values would not change that, because a third of Zipf 1.1's reads fall in its long tail.

So workers that have read in lockstep 16 times in a row now wait for each other, and their queries
share packets. The mean step in ms, at `box` on an idle host:

| | three runs |
|---|---|
| pages (`baseline`, in a separate sitting) | 4.9, 5.2, 4.3 |
| patches | 4.5, 3.9, 3.3 |
| patches, and queries together | 3.6, 3.5, 3.2 |

The ranges overlap, but each run with shared packets beat the run just before it. That is with two
workers a machine. More should gain more, which we have not measured.

## Large regions

A write was copied into a string and then into pieces, and a read was copied by the agent. Now a write
goes straight into pieces, an answer shares the publication's pieces, and large copies use up to four
threads. A get of 16 MiB within a pod went from 26 to 19 ms, and a put from 22 to 20 ms, while the link
alone takes 14. Across pods a get went from 32 to 23 ms, and writes did not clearly gain. [stripes.md](stripes.md)
has the rest.
