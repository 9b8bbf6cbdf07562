# Files of saved supersteps die with their host, and the status is 0

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** One host loses power up to 2 s after its worker wrote a result. The plain crash that Polder is built for. Expected: 600
frames, or status 1 ("if a host is out of reach then"). Got 588, "finished" and status 0.

**Cause,** at `cd084d8`: Saves do not wait for files, so the replay starts after them. src/cli/remote/launcher.cpp:190 passes over a lost
host that has no seat at the end (read). src/cli/remote/collect.cpp also renames without a sync.

**Fix.** A host that collects withholds each image from its partner until its relay has a receipt for every file written before it. So a
replay starts early enough to write the rest again. The agent waits 5 s at most, and not at all for a relay that is already behind, since a
job needs no launcher. For that case each seated machine has a debt in `--dir`, with the last save for which it delivered. The debt is
settled by a whole round from the same ledger, and forgiven when its pod starts from that save or an earlier one. With a debt left, the
status is 1.

**What failed.** A debt from a host's first file missed a host that died before it, and failed jobs that had lost nothing. Delaying the
image itself would have made the leader take the line for missed (by reading). And a new machine under the old name settled the debt at
first, as the stand-in took its round for one of the old ledger.

**Cost.** With `--collect` on a host that does not share the folder, each save counts later by a listing, the pending files and a round
trip, up to 5 s. Workers wait for that only where they wait for saves. The simulator does not try this by itself: with it switched on by
hand, and delays up to 20 ms and up to 5 s, 1,000 schedules passed each.

**Test.** The first three in `tests/launch/test_collect.py`, and `tests/launch/test_random_faults.py`. They replace two tests that wrote a
file in the program's place and passed no save after it, which a replay rightly takes for one that it will write again.
