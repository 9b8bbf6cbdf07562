# A failed `--resume-from` gave up the other history for good

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** Its files were all there, but no flag could name it.

**Cause.** Every disk of the start overwrote its record.

**Fix.** The new records carry the tips that were given up until the next job save, and `--resume-from` may name those. Their halts' saves stay as long.

**Cost.** Larger records until then.

**Test.** `Chains.AChoiceCanBeTakenBackUntilTheNextJobSave`.
