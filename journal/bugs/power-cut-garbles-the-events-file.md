# A power cut garbled the events file

**Found by** independent testing of the core, by a model.

**How it showed.** After a power cut on ext4, `events.jsonl` had a line of 1,743 zero bytes, with the resume's `plan` event at its
end.

**Cause.** The agent's syncs of other files committed this file's length, and not its data. The next run appended to whatever it
ended with.

**Fix.** A run that has taken the folder cuts `events.jsonl`, `unread-output` and `unread-messages` back to their last whole
lines. Zeros in the middle of a file were not seen, and are not mended.

**Cost.** None. Events are still not synced, so a power cut loses the last ones.

**Test.** `test_a_resume_takes_off_what_a_power_cut_left_of_the_events` in `tests/cli/test_launcher.py`.

**What failed.** The first version searched back through the whole file. It took 200 MiB of zeros off the file of
`test_a_long_history_is_cut_back`, which then had nothing to cut. The search now ends after 16 MiB, and the test is unchanged.
