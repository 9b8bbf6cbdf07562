# A file in parts could be switched for an older one

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** After a resume, new parts came from another file of the same size.

**Cause.** Another time stamp counted only if the file's ctime was new too.

**Fix.** A new part needs the file to match its listing. Up to 64 MiB that is its content, so it may be touched or copied.
Beyond that it is its size, two samples of 4 KiB, its time stamp and its target. Such a file that is overwritten in place
outside the samples, and given its old time stamp, shows only in the parts that were read before.

**Cost.** Each machine reads a file of up to 64 MiB once. One `open` for each call with new parts.

**Test.** `ReadsNoNewPartThroughALinkThatLeadsElsewhere` and `GoesByTheContentOfAFileInPartsThatIsCheapToRead` in
`tests/agent/input_checker_test.cpp`.

Inputs of over 64 MiB [now go by their content](large-inputs-go-by-their-time-stamps.md) too.
