# Workers that added rows to one database failed the job now and then

**Found by** independent testing of changed code and inputs, by a model.

**How it showed.** 3 of 12 jobs ended with "results.db has changed".

**Cause.** As in [the same bug for plain files](file-that-the-job-writes-fails-its-other-machines.md).

**Fix.** The same.

**Cost.** The same.

**Test.** The same.
