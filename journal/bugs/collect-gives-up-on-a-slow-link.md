# `--collect` gives up on hosts that are still sending over a slow link, and fails the job (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: Each of four hosts has 1 Mbit/s towards the launching machine, and writes 2 MB at the end. No
fault. Expected, and what came: 4 files and status 0, as at 10 Mbit/s. Got no file and status 1. The same command then fetched
them (tried once).

**Cause.** By reading: After the job's end a stand-in gives up on 1.5 s of silence (src/cli/remote/stand_in.cpp:38, 227). Only
whole messages count as heard, and a part of 256 KiB takes 2 s. A relay that lists a large folder is silent too: with a million
old files on the host, 1 of 2 runs ended with status 1 and no result.

**Fix.** None yet. An idea: Count each byte that arrives as a sign of life, and send signs while listing.

**Cost.** None.

**Test.** None yet.
