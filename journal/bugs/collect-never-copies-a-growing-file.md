# `--collect` never shows a file that keeps growing, and sends it whole every 2 s (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: A table of 8 MB gets a row 100 times a second. No fault. Expected, and what came: A copy within
seconds. Got none in 20 s, while the host sent 96 MiB. A file that changes more often than it can be sent comes only at the end.

**Cause.** By reading: src/cli/remote/file_sender.cpp:152 drops a copy if the stamp differs from that of the round's listing, and
sends all its parts all the same.

**Fix.** None yet. An idea: If the file has only grown, and its first `size` bytes have the digest of what was sent, that is a
version that it once had: install it.

**Cost.** None.

**Test.** None yet.
