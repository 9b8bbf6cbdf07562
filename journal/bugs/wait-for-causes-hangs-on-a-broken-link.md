# A wait for causes hung on a broken link

**Found by** the simulator, at seed 200337036.

**How it showed.** A worker waited for ever before a write, as before a Zarr frame.

**Cause.** Its machine could not reach the root. Nothing else used that link, and the request did not count as a question.

**Fix.** It does now, so the job halts after the cut-off time and names the two machines.

**Cost.** One short reply for each request.

**Test.** `OneMachine.NoticesIfItsWaitForCausesNeverReachesTheRoot`.
