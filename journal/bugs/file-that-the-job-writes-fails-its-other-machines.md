# A file that the job wrote was taken for a changed input on its other machines

**Found by** a test that failed now and then, and independent testing of changed inputs, by a model.

**How it showed.** All ranks read an argument, and one then overwrote it. Now and then the job failed with "log has changed", and
always if the file had over 4 MiB.

**Cause.** Only the writer's agent stopped watching the file. The others went on comparing it for as long as it might be open,
which includes a small file whose copy was not in the store yet. And the write could come before its news.

The first guess was that the test lacked a boundary between the reads and the write. It did, and got one, but it failed again.

**Fix.** A worker overwrites a file only once the store has that news. An agent that finds a file changed asks the store what the
job has written, before it refuses or hands out its old copy (`Server::doubt`).

**Cost.** The first write of each argument or file of an input folder waits for the store. So does the first read of an input
that has changed.

**Test.** `test_all_ranks_read_what_one_has_written_over_an_argument` in `tests/faults/test_versions.py`, which failed with the
large file.
