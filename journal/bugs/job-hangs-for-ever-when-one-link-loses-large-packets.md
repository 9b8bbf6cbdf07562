# The job hung for ever when one link lost large packets

**Found by** independent testing of the core, by a model.

**How it showed.** With packets of over 1,400 bytes lost between two machines, the job stood still, `running` and protected.

**Cause.** The only limit on a wait was silence, and any small letter ended that. The batch was asked for, sent and lost again for ever.

**Fix.** `Waits` (`src/protocol/messages/waits.hpp`) judges every wait between machines by its progress, and halts the job at the
cut-off time with the link's two ends. The network tells when bytes of a large frame arrive, and letters pass that back to the sender,
so a frame that takes hours is waited for. Each wait is judged at the end that knows that no worker is to blame:

| wait | judged by | from |
|---|---|---|
| a batch, a subtotal or a total | its sender | being asked for it again |
| a read | the reader | its tries, unless the owner says that a worker has yet to get there |
| an offer of a copy | the offerer | no fetch coming back |
| the pieces of a copy | the receiver | offers that find it no further |
| observed values | their sender | no receipt |
| orders, reports and bulletins | the receiver | other letters, which name the last one sent |
| a new input's record | the agent | the store taking nothing |

These had limits already: any question (silence), a view's proposal, an ending's proposal, a spare, a save that nobody offers, a former
member, a drain, and the copy of a changed input (30 s, after which the input is refused). A worker and a reader of the output have none on
purpose. A disk has none yet: see [that bug](one-hung-disk-stops-the-saves-in-memory-of-every-pod.md).

Two designs were dropped on paper. Counting broken connections would halt a job whose link is poor but moves. Sounding each link with a
large echo would halt a job that never needs one.

**Cost.** Nine bytes and two table look-ups for each letter, and a look at the clock for each TLS record of a large frame. At first the job halted, although
evicting one end might have let it go on. [One end now gives way](../broken-links.md). A link that breaks part of the way through the same large
frame every time still counts as moving.

**Test.** `test_a_link_that_loses_large_packets_halts_an_unprotected_job` in `tests/faults/test_cuts.py`, `ACopy.*` in `tests/protocol/waits_test.cpp`,
and the simulator's broken and slow links (`tests/sim/links_test.cpp`).
