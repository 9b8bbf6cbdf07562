# A stop of a job with one level finished and printed a superstep beyond its save

**Found by** independent testing, by a model.

**How it showed.** `--shape 3`, a program that observes, `polder stop`, and the same command. The save was at 27, though superstep 27
had been printed, so the printed values added up to 503699 and the result was 503514. With a crash during the stop, 83 supersteps
were finished, printed and thrown away.

**Cause.** A stop held back the delivery of the next round, but with one level that round is the job's, and the root printed its
total. And a seat waited only if it had taken the line itself, which one that starts again from that line never does.

**Fix.** One rule, `Context::is_at_the_stop`, goes by the position alone, and holds back both deliveries and lines. The root takes the
stop's superstep from its own seat, and after a rollback only once it is back at what the run had printed. A new check in the
simulator then found that with a fixed interval the workers could wait at a later line than the one that ended the stop (seed 924).

**Cost.** A stop during a pod's replay waits for that replay, as it always did with several pods.

**Test.** `test_a_stop_prints_nothing_beyond_its_save` in `tests/cli/test_resumed_lines.py`, and `OutputCheck::check_stop` in every schedule.
