# `--collect` turns a private result into one that all users can read

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** The program writes a file with mode 0600 in a folder with mode 0700. The launcher has the usual umask, on a login node.
No fault. Expected: Another user cannot read the copy. Got mode 0644 in a folder with 0755, and `nobody` reads it. An executable loses its
mode too.

**Cause,** at `cd084d8`: src/cli/remote/collect.cpp:119: FilePart has no mode, so the draft and its folders get the default (read).
relay.cpp, start_afresh, likewise makes `output` and `messages` on the hosts with 0644, whatever the launcher's umask.

**Fix.** Files and new subfolders are made with their modes, within the launcher's umask. The top folder and the hosts' `output` files are
as before.

**Cost.** None.

**Test.** `test_results_of_every_kind_arrive_as_they_are` in `tests/launch/test_delivery.py`.
