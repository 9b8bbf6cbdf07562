# A connection that is stuck one way halts a calm job

**Open in part.** It no longer halts a job, but its cause is not known.

**Found by** a calm forecast on 112 real machines, with an MTU of 60,000.

**How it showed.** "For 60 s the link between m64 and m96 carried small messages, but not the workers' messages", with two spares idle. A batch of 56,474 bytes on the step lane never arrived,
although two later ones did on the bulk lane. The root's questions got through. Neither host counted a TCP timeout, abort or window probe.

**Why it halted.** Links were sounded only on the bulk lane. Its echoes closed each case and counted as signs of life, so nobody gave way. And nothing but TCP ever ended a connection.

**Fix.** A case needs an echo on both lanes. If only the bulk lane's comes for 1.5 s, or if a wait stalls for 5 s on a peer that is heard, both ends drop the step lane's connections and dial again.
From the second time on they drop the bulk lane's too, at gaps that double from 5 s. If that does not help, one end gives way as for any [broken link](../broken-links.md).

**What is not known.** Two readings of the links, their pool, the framing and TLS found no cause. The evidence fits a read that was never woken, a write that was never woken, and a dial that never ended.
Each end's `redial` event now has its link's state, which tells these apart. No stress test of the network has been written for it, and the simulator has no connections that could stick.

**Test.** `tests/faults/test_stuck_link.py` swallows one direction, on one connection or on all.
