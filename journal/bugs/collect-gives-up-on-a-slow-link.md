# `--collect` gives up on hosts that are still sending over a slow link, and fails the job

**Found by** independent testing, by a model.

**How it showed.** The trigger: Each of four hosts has 1 Mbit/s towards the launching machine, and writes 2 MB at the end. No
fault. Expected, and what came: 4 files and status 0, as at 10 Mbit/s. Got no file and status 1. The same command then fetched
them (tried once).

**Cause.** By reading: After the job's end a stand-in gives up on 1.5 s of silence (src/cli/remote/stand_in.cpp:38, 227). Only
whole messages count as heard, and a part of 256 KiB takes 2 s. A relay that lists a large folder is silent too: with a million
old files on the host, 1 of 2 runs ended with status 1 and no result.

**Fix.** Any byte counts as a sign of life. Parts and the window start at 16 and 32 KiB, and shrink when a receipt takes over 0.7 s, so
lines and reports do not queue for long. Rounds have a thread of their own, so a long listing silences nothing, and the list of foreign
files is written once in a run.

**Cost.** A link with a round trip above 0.7 s stays at the least window.

**Test.** `test_a_link_that_takes_seconds_for_a_part_is_not_given_up` in `tests/launch/test_collect.py`.
