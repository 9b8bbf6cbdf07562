# If one `polder stand-in` dies, the rest of the output is lost and the status is 0

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** One of the launcher's child processes is killed, as for lack of memory on a login node. All hosts and connections are
sound. Expected: 300 lines, or a status that is not 0. Got 13 lines, "finished" and status 0. In one run of two, a collected file was
missing too.

**Cause,** at `cd084d8`: src/cli/remote/launcher.cpp:87-95 starts a new agent in place of attaching to the old one, which still runs and
prints to its file. The new one finds its ports taken, and its clean exit overwrites `kIncomplete` (read). Any exception in a relay after
the start ends the same way.

**Fix.** A stand-in keeps a bookmark, from which its successor finds the same agent and goes on. Lines of its last moment may come twice.

**Cost.** One small write for each receipt.

**Test.** `test_killed_stand_ins_are_succeeded` in `tests/launch/test_delivery.py`.
