# A waiting spare applied `--start-over` to a later resume

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** A spare that was cut off as the job began still had the flag when the operator resumed without it. The save was deleted.

**Cause.** One volunteer's flag spoke for all.

**Fix.** The flag counts only if every machine that holds a save, or sees one in the archive, has it. If only machines without that save have it, the job
resumes. If its holders disagree, the start is refused and names two of them.

**Cost.** Under `--join`, the flag on one machine no longer discards a save.

**Test.** `Planner.StartsOverOnlyIfAllWhoHoldTheSaveWereToldTo`.

**Also.** `Planner.StartsOverOnlyOnce` gave the flag to one of six holders, and so asserted this bug. It now gives it to all.
