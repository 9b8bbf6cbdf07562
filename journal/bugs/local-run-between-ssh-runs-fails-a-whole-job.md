# A run with no relay between two over ssh made a whole job fail

**Found by** independent testing of launches over ssh, by a model. It came with e76f919.

**How it showed.** A job ran over ssh, was stopped, and went on with `--local` or `--join` on the same disks. The next run over ssh ended with status 1 for
missing lines, although all had been printed.

**Cause.** A relay tells the launcher how much the disk's record counts as printed. It took any record that was newer than the last relay's start for that
relay's run, so the later run's count was held against the earlier run's mark.

**Fix.** Before an agent starts on such a disk with no relay, the name of the present record's run is noted, and any later record has none
(`note_run_without_a_relay` in `src/cli/remote/streams.cpp`).

**Found on the way.** Agents that were started with `--join` never printed the lines that their disks had kept for a lost launcher, and ended with 0. Now each
prints its own disk's, if it resumes that job.

The root prints [the archive's copies](kept-lines-without-a-relay.md).

**Cost.** One synced write, as the first such agent starts.

**Test.** `test_runs_over_ssh_and_on_one_host_take_turns` and `test_agents_that_are_started_by_hand_go_on_with_the_lines` in `tests/launch/test_delivery.py`,
seen to fail without the fix.
