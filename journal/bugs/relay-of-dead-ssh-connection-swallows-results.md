# The relay of a dead ssh connection takes files, which then never arrive

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** An ssh connection dies without the host hearing of it (a firewall forgets it, a laptop changes its address), and a new
one is made. An ordinary fault. Expected: 900 frames. Got 609, with status 0.

**Cause,** at `cd084d8`: src/cli/remote/collect.cpp:85 and :98 enter a file in the host's ledger once it is written to the pipe. The old
relay lives on and takes turns with the new one, which trusts the ledger after its first round (read).

**Fix.** Each part gets a receipt, the last one once the file is synced under its name. Only that enters a file in the ledger. A relay sends
1 MiB ahead of its receipts, and gives up its turn after 3 s without one.

**Cost.** Two syncs for each file, and at most about 1 MiB for each round trip and host. Not measured.

**Test.** `SendsAgainWhatGotNoReceipt` in `tests/launch/collect_test.cpp`. It uses the new interface, so it was not run on the old code.
