# Lines that a host held for over 90 s were given up

**Found by** a review.

**How it showed.** The root moved while its host was out of the launcher's reach. No save counted for 90 s. Then the later lines were printed, and the
missing ones went to `unread-output` when they came.

**Cause.** A stand-in had nowhere to put lines that came before their turn, so it could only wait, and a timer ended that.

**Fix.** They are written to a file in `--dir` and get their receipt, so the job and its saves go on. They are printed when the gap closes, in this
run or the next: kept lines now carry their run and place, and each run's mark stays. Only a resume that prints lines of its own, or finishes, gives a
gap up, and it exits with 1.

**Cost.** If that host is gone for good, no line shows until the job is stopped and resumed, and the launcher says so after 30 s. The mark is synced
with each batch of lines, off the step's path.

**Test.** `test_lines_wait_for_those_that_a_host_holds_and_the_job_goes_on` in
`tests/launch/test_delivery.py`, and `tests/cli/line_order_test.cpp`.
