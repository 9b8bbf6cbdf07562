# An automatic resume ends with status 2 if the hosts are still down

**Found by** independent testing of the launchers, by a model.

**How it showed.** A power cut of 25 s ended a job with 99 attempts left.

**Cause.** A start that reached too few hosts was a refusal for good, also for hosts that had just run the job.

**Fix.** There it uses up one attempt. Such attempts come further and further apart, up to the cut-off time.

**Cost.** A resume may begin up to the cut-off time after the hosts are back.

**Test.** `test_an_automatic_resume_outlasts_an_outage_and_ends_its_own_run` in `tests/launch/test_endings.py`.
