# A large input that was replaced during its check passed as the old one

**Found by** independent testing of changed code and inputs, by a model.

**How it showed.** A rename while a spare read 4 GiB for the digest gave a mixed total, with status 0.

**Cause.** The stamp was not looked at after the read, and the worker then opened the file by name.

**Fix.** The digest is taken again unless the stamp is the same before and after. The preloaded library asks again if what it has
opened is not the file that was there before it asked.

**Cost.** Two calls of `stat` for each file that a worker opens to read.

**Test.** `GivesTheDigestOfAFileThatWasPutInPlaceWhileItRead` in `tests/agent/input_checker_test.cpp`. The second part has no
test, since its window is microseconds.
