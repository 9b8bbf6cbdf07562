# A link to inputs among the results gives status 1

**Found by** independent testing, by a model.

**How it showed.** `results/inputs` led to a disk with a `lost+found` that the user could not read. Each run ended with status 1.

**Cause.** All behind a new link was taken for the job's, also what could not be listed.

**Fix.** A folder outside that cannot be listed, and has not changed since the run began, is no failure. **Still open**, by the
code: the readable inputs are copied; an unreadable file among them is a failure; and so is a read-only folder of inputs to which
the launcher has the same link. Leaving out all old files behind a link would also lose results that a program chooses by linking
to them.

**Cost.** None.

**Test.** `AClosedFolderAmongLinkedInputsIsNoFailure` in `tests/launch/collect_test.cpp`.
