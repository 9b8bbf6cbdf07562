# On a slow link one copy was sent over and over

**Found by** independent testing of the core, by a model.

**How it showed.** A tile of 72 MiB needs 15 s at 40 Mbit/s. After 100 s a machine had sent 457 MiB, and the superstep had not ended.

**Cause.** A transfer that had no whole reply for 700 ms was begun again by the next offer. The repeats queued before the pieces that
were still needed, which brought more repeats.

**Fix.** A receiver that gets nothing asks for a marker, which travels behind the pieces. It asks that source again only once a marker has
overtaken them. While bytes come from the source, no other source takes over, the transfer is not abandoned, and a large read is not
repeated. Markers also renew the loan of an image that was read from a file.

**Cost.** A lost answer to a large read is asked for again only once no other large frame is coming from that machine.

**Test.** `ACopy.*` in `tests/protocol/waits_test.cpp`, and the simulator's slow links (`tests/sim/links_test.cpp`).
