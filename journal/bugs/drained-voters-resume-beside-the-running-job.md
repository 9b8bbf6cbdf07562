# Drained voters could resume the job beside its run

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** Six of nine hosts were drained while one disk stalled for 7 s. Started again elsewhere, they resumed from 83
while the job was at 476.

**Cause.** The voters change only once every seated machine has recorded the last change, so one slow disk froze them. A drained
machine left all the same.

**Fix.** A drained machine stays until it has heard that it is no voter, and its record says so.

**Cost.** A drain waits for the slowest disk of the job.

**Test.** `test_a_drained_voter_stays_until_the_voters_have_changed` in `tests/faults/test_departures.py`.
