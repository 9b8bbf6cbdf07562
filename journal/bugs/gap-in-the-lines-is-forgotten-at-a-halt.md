# A gap in the lines over ssh was forgotten at a halt

**Found by** a review.

**How it showed.** By reading: after 90 s the stand-ins go on without the lines that a host holds, and the job then ends with status 1.
If it halted first, its resume ended with 0.

**Cause.** The end of any run removed the marks of all runs. Besides, a mark that could not be written stayed behind, so each further line
waited 90 s and counted as a gap.

**Fix.** A mark with a gap stays until a finish has reported it, or until `--start-over`. Its block is allocated at the start, and a
stand-in also keeps it in memory.

**Cost.** The finish has status 1 even if the missing lines were printed late, out of order.

**Test.** `tests/cli/line_order_test.cpp`. No test holds a real host back for 90 s.
