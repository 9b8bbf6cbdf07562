# A drained host comes back and takes ranks if one of its files could not be collected (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: The launching machine's results disk is full. `polder drain --dir job d` is given there. Expected,
and what came: d stays away. Got "d has left" with status 0, and 5 s later d has an agent and ranks again, when its operator would
switch it off.

**Cause.** By reading: One exit status carries two facts. `kFilesLeft` (src/cli/remote/stand_in.cpp:280) and `kIncomplete` hide
`kDrained`, which launcher.cpp:103 needs. A stand-in's successor does not know of a drain either (read).

**Fix.** None yet. An idea: Record the drain in the machine's folder, apart from how collecting went. Let `polder drain` say that
files are left.

**Cost.** None.

**Test.** None yet.
