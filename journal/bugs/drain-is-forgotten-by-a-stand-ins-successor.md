# A drained host comes back if its stand-in was killed during the drain (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: `polder drain --dir job d`, and d's stand-in is killed while the drain waits for a superstep of 2
s. Expected, and what came: d stays away. Got "d has left" with status 0, and 15 s later d has ranks again.

**Cause.** By reading: Only the killed process knew of the SIGTERM (src/cli/remote/stand_in.cpp:281), so its successor ends with
`kEnded`, and launcher.cpp:103 starts the host again.

**Fix.** None yet. An idea: As for drained-host-comes-back-if-a-file-is-left: record the drain in the machine's folder, or take it
from the agent's last report.

**Cost.** None.

**Test.** None yet.
