# One line after many observed values evicted sound machines

**Found by** independent testing of the core, by a model.

**How it showed.** Nine workers observed 900,000 values of 120 bytes and printed a line. Two to six sound machines were evicted.

**Cause.** Seats, leaders and the root copied and encoded all values since the job save in one turn, and again with each reminder. They were silent for longer than a crash takes to show.

**Fix.** Every message that carries values stops at 256 KiB (`Settings::observed_part_bytes`).

- A seat answers a poll as far as it has room, by an index of its log, and names the position at which it stopped. The root polls again at once.
- A leader sends a large answer once. If it is asked again, it sends only a word behind the answer, as for a batch.
- Logs go to the disks, and back in a resume, in parts that the receiver asks for by what it has. A part is not closed, so `ArrivingLog` hands nothing on before the last.
- A position's values are one shared string, so what still copies or frees a whole log takes a step for each position, and none for each value.

**Cost.** A long backlog takes a round trip for each part. The files of causes keep their form.

**Test.** `ManyValues` in `tests/protocol/observed_parts_test.cpp`. Half of the simulator's schedules now have parts of 1 KiB.

**What is left.** A message is cut between two positions. So all that one pod observes between two of its rounds still travels in one frame. Its repeats wait for as long as it would take on a slow link.
