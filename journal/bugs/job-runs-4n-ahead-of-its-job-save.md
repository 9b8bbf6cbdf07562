# With `--save-every job=N` the job ran 4N ahead of its job save

**Found by** independent testing of saves, by a model.

**How it showed.** A power cut on slow disks lost 41 supersteps with N = 10.

**Cause.** Workers were held 2N past the line that was being written, which can itself be 2N past the job save.

**Fix.** They are also held before they have computed more than 2N past the reported job save. Holding them one boundary later
still lost 21. They may go on to a line that the root has named, for a stop, a move, a full log or a missed line, or those would
never end.

**Cost.** A job waits for its disks sooner. On a busy host, 100 empty supersteps with N = 1 took 9.2 s where they took 4.4 s, and
500 with N = 10 took 6.7 s where they took 6.2 s, the start included (one run each).

**Test.** `test_a_job_keeps_within_two_intervals_of_its_disks` in `tests/faults/test_departures.py`.

**A test that it made smaller.** The forecast in `test_promises_hold_while_values_are_observed_and_cells_move` went from 120 to 40, since it waits for its disks at
every superstep. At 120, on four busy cores, the job finished its 3,320 supersteps in about 7 minutes, and the test was interrupted after 9, before its verdict. It is still 40.
