# Copies of a halt's save claimed that an observing pod could replay

**Found by** a reading of the code, by a model.

**How it showed.** It needs the halt's own files to be lost before the next job save.

**Cause.** Each such copy was labelled `can_replay`.

**Fix.** The plan lists the pods whose origins cannot replay.

**Cost.** None.

**Test.** `TellsWhichOriginsCannotReplay` in `tests/protocol/planner_test.cpp`.

Its script waited for the halt's save to be reported as the job save, which it never is. A copy waits for the resumed job
to be protected instead, which means the same third copies.
