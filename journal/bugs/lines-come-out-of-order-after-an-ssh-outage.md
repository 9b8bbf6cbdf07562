# Lines came out of order after an ssh outage

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** 0-13, 141-258, 14-140, 259-399, with status 0.

**Cause.** A root that has lost its launcher for 10 s keeps its lines and goes on. When it then moved, the next root printed later
lines first.

**Fix.** Lines carry their place in the run's output, in bytes, and the stand-ins share a mark (`src/cli/remote/line_order.hpp`).
They hold back what follows a gap, and drop what repeats, as after a crash of the root. A gap is given up after 90 s, and the
status is then 1.

**Cost.** No save counted while a gap was waited for, [until that limit went](held-lines-are-given-up-after-90-s.md).

**Test.** `test_lines_keep_their_order_if_the_root_moves_while_its_relay_is_silent` and `test_a_crash_of_the_root_repeats_no_line`
in `tests/launch/test_delivery.py`. Giving up has no test.

**It showed again** once lines were held in a file, when the bug's script was run anew: status 1, with 13 of 400 lines. The job now finished during the gap,
while the stand-in slept between two calls, up to 30 s apart. So nobody called a host that was back. A stand-in now makes one last call when the run ends.
That delays the end by up to 5 s if a host answers nothing. `test_a_host_that_is_back_is_called_before_the_run_ends` failed without it, and the script is right again.
