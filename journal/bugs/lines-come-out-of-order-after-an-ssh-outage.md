# Lines come out of order after an ssh outage (open)

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** 0-13, 141-258, 14-140, 259-399, with status 0.

**Cause.** A root that has lost its launcher for 10 s keeps its lines and goes on. If it then moves, the next root prints later
lines first.

**Fix.** None yet. Each batch of lines needs its round and that of the batch before, and the stand-ins a shared mark, so that they
hold back what follows a gap and drop what repeats.

**Cost.** None.

**Test.** `test_lines_keep_their_order_if_the_root_moves_while_its_relay_is_silent` in `tests/launch/test_delivery.py`, expected
to fail.
