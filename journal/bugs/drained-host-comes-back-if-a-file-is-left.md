# A drained host comes back and takes ranks if one of its files could not be collected

**Found by** independent testing, by a model.

**How it showed.** The trigger: The launching machine's results disk is full. `polder drain --dir job d` is given there. Expected,
and what came: d stays away. Got "d has left" with status 0, and 5 s later d has an agent and ranks again, when its operator would
switch it off.

**Cause.** By reading: One exit status carries two facts. `kFilesLeft` (src/cli/remote/stand_in.cpp:280) and `kIncomplete` hide
`kDrained`, which launcher.cpp:103 needs. A stand-in's successor does not know of a drain either (read).

**Fix.** The launcher takes the drain from the agent's last report, whatever its stand-in's exit status says of files.

**Cost.** None.

**Test.** `test_a_drained_host_stays_away_although_a_file_is_left_there` in `tests/launch/test_other_fleets.py`.
