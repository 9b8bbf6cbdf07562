# A plain stop of a job with one level finishes and prints a superstep beyond its save (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: `--shape 3 --local 3`, a program that observes, `polder stop`, and the same command. No fault.
Seen in 22 of 27 stops of one level, and in 0 of 13 of 2x3. Expected, and what came: no finished superstep is lost, so lines and
result agree, as with 2x3. Got a save at 27, though superstep 27 had finished and was printed. The resume observes it afresh and
does not print it: the printed values add up to 503699, and the result is 503514.

**Cause.** By reading: `SeatSaves::holds_back` (saves/seat_saves.cpp:101) holds back only the delivery of the next round. With one
level that round is the job's, its total is complete, and `PodMember::print_lines` prints it. And it parks only if `taken_` has
the line, which `SeatSaves::stop` clears in a new view: a pod that starts again from that line never takes it.

**Fix.** None yet. An idea: while stopping, print no round beyond the stop's line. Park whenever the position is at or past that
line, whatever `taken_` has.

**Cost.** None.

**Test.** An expected failure in `tests/cli/test_resumed_lines.py`.
