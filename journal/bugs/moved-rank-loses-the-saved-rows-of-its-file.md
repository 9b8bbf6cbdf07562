# A rank that moved lost the saved rows of its file

**Found by** a review of the file layer, by a model.

**How it showed.** A rank wrote a row in each superstep, on its host's own disk. That host lost power, and the spare's file had zeros in place of the saved rows. `--collect` put it over the good copy, with status 0.

**Cause.** No save held the file, and the check of its size passed on any other host.

**Fix.** The file is [part of the rank's state](../own-files.md).

**Cost.** Up to 16 MiB in each rank's saves. A larger file that the new host lacks fails the job by name.

**Test.** `tests/launch/test_moved_table.py`.
