# `--collect` never shows a file that keeps growing, and sends it whole every 2 s

**Found by** independent testing, by a model.

**How it showed.** The trigger: A table of 8 MB gets a row 100 times a second. No fault. Expected, and what came: A copy within
seconds. Got none in 20 s, while the host sent 96 MiB. A file that changes more often than it can be sent comes only at the end.

**Cause.** By reading: src/cli/remote/file_sender.cpp:152 drops a copy if the stamp differs from that of the round's listing, and
sends all its parts all the same.

**Fix.** A file that two listings in a row find longer is sent up to its length of that moment, and is installed if those bytes still have
the digest of what was sent. Any other file that changes is dropped at its next part. The last round tries it three times, and then fails.

**Cost.** It is read twice, and still sent whole in each round.

**Test.** `AGrowingFileIsSentAsItOnceWas` and the next in `tests/launch/collect_test.cpp`.
