# `--resume-from` went on with the history that it was to give up

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** The named run's hosts were 12 s late, and the job finished with the other history's result.

**Cause.** So that the flag could stay on a command, any descendant of the run stood for it, also one that had forked within it.

**Fix.** A run that the flag begins notes the name in the entry `history.chosen`. Only runs with that entry stand for the name.

**Cost.** A flag that has stayed on a command since 0.4.0 is refused, and must be taken off.

**Test.** `Chains.AHistoryThatForkedWithinTheNamedRunDoesNotStandForIt`.
