# One bad disk failed a job that kept a log on it

**Found by** independent testing with disk faults, by a model.

**How it showed.** `cannot sync`, and status 1, beside two spares. No release has it.

**Cause.** The sync before a save threw what a changed input throws.

**Fix.** It is reported as a failed disk, and the worker gets no answer. Its unsynced files are noted as doubtful, since a second sync may pass although bytes are lost.

**Cost.** None.

**Test.** None in the suite yet for the whole path.
