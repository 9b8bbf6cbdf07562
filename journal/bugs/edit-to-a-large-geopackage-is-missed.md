# A finished forecast missed an edit in a large GeoPackage's log

**Found by** independent testing of inputs and changed code, by a model.

**How it showed.** A GIS saved a lower crest to the `-wal` file, and the command said "already finished".

**Cause.** The log of a database that is read in parts had no record.

**Fix.** It gets one when the database is declared. A finished job compares it, and a running one does before it reads a new part. The log is now also watched for a
database in a large folder, and for an argument or declared one that is opened read-only.

**Cost.** The log is read once more.

**Test.** `ReadsNoNewPartOfADatabaseWhoseLogHasChanged` in `tests/agent/input_checker_test.cpp`.
