# Large frames travel on several links

## The problem

A region of 16 MiB should move at 80% of one TLS stream, so in about 17 ms with its boundary. It took 20 to
31 ms. We blamed the copies before and after the link, and planned to overlap them with it.

## What the time really was

The get's figures are medians from an idle host. The others are from single runs on a loaded one.

| finding | change |
|---|---|
| A lone frame of 16 MiB took 18.5 to 19.2 ms on the bare link, and 14 on an idle host. A boundary across pods adds 2.3. | See below. |
| A get was copied a second time, by one thread, in case an inner loop would follow and save. | The journal keeps the answer's pieces until such a loop opens. A get within a machine went from 6.6 to 3.9 ms. |
| Without protection, a batch across pods stayed in the log until the next floor, so every put faulted in 16 MiB, on one thread. | A passed round is freed at once, and the threads that fill pieces also fault them in. A put went from 43 to 20 ms. |

## Options for the link

| option | verdict |
|---|---|
| Send a parcel before it is whole, and land it as it comes | Not built. It could hide about 4 ms of copies, but the link and the boundary alone come to 16.3 ms of the 17. Writes also land in the order of their senders, so a round would have to deliver in parts. |
| One link, with the copies above removed | Built, and what a machine with two cores runs: 15 to 29 ms. |
| Stripes over up to four links, with a thread each | Chosen: 10.6 to 14.4 ms in the same sitting. |

Stripes use more cores, not less CPU time. They gain nothing where the network is slower than one core's
1.2 GB/s, but there the copies are a small share anyway.

## Order

`BatchWasSent` must not overtake its batch, or a slow batch would be sent again and again. A receiver that held
later frames back would need a timeout for lost stripes, and no timeout suits both fast and slow links. So
once a peer has had a striped frame, every later frame has a stripe on every link, if only an empty one. Frames
then become whole in order, and one that does so proves that the missing stripes before it are lost.

Copies of saves stay under the threshold, so that they take one core from the steps and not four. A restore and a
mirrored publication ask for larger replies, because workers wait for them.

## With protection

A write across pods also crosses to the owner's partner. [two-crossings.md](two-crossings.md) has that, and why the
limit is now 16 links.
