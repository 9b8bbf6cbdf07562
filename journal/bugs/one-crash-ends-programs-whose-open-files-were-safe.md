# One crash ended programs whose open files were safe

**Found by** independent testing of a fix, by a model. No release has it.

**How it showed.** A restart refused a gzip file that was written only after the loop, and a status file that each superstep wrote from its start.

**Cause.** Any compressor counted, and so did any stream whose place had grown.

**Fix.** A compressor of Python's passes if the way back has given it as many bytes as it had at the save. A stream on which the program has sought is not taken for a table.
A dataset that is filled only after the loop, and zlib's own streams, are [still refused](restart-loses-what-a-library-holds.md).

**Cost.** None.

**Test.** `test_a_compressed_stream_may_wait_for_the_end_of_the_loop` and `test_a_stream_of_first_use_may_be_written_from_its_start`.
