# A damaged mark of printed lines hides later lines

**Found by** independent testing with damaged files, by a model.

**How it showed.** With garbage in `.polder-printed-JOB`, later lines were not printed.

**Cause.** The file's bytes were taken as they were, so they could claim any stretch of the output as printed.

**Fix.** A checksum follows the mark, and a mark that fails it counts as lost. One of 0.4.0 has none, and is read if it is well formed.

**Cost.** 16 bytes. After damage, kept lines may come twice.

**Test.** `LineLogTest.ADamagedMarkHidesNoLines` and `AMarkWithNoChecksumIsRead` in `tests/agent/line_log_test.cpp`.
