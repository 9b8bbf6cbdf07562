# A `--resume-from` that stayed on the command acted again

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** A disk came back with a later save of the chosen run. The job went from 73 back to 36.

**Cause.** A tip with the very name went before the runs that the flag had begun.

**Fix.** Both are named, so the resume is refused for two histories. The one that came back is listed with its superstep at the end of its name, by which it can
be chosen.

**Cost.** None.

**Test.** `Chains.AChoiceIsNotMadeAgainForALaterSaveOfTheSameRun`.
