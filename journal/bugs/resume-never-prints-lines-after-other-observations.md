# A resume dropped lines that were never printed

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** A job that observes a gauge printed hours 0 to 135, lost power, and went on at 191 with status 0.

**Cause.** The mark of what is printed counts rounds, and a run that observes otherwise takes another number of them.

**First fix,** in 0.3.0. A run of a program that observes skipped no line after its save, and said that its lines replaced the earlier ones. So after
any halt but a stop it printed lines twice, even if they were the same. To skip just the lines that match would have needed a digest of each in the record.

**Fix.** [The values that a line rests on are on disk before it is printed](../causes-on-disk.md), and a resume replays them. It skips rounds only up to
the last one that had lines, since beyond that it may observe otherwise.

**Cost.** See that entry.

**Test.** `test_a_resume_prints_again_only_if_it_may_differ` and `test_a_resume_that_observes_the_same_repeats_no_line` in `tests/cli/test_resumed_lines.py`,
and `tests/cli/test_causes.py`.
