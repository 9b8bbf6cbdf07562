# A file in parts could be switched for an older one

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** After a resume, new parts came from another file of the same size.

**Cause.** Another time stamp counted only if the file's ctime was new too.

**Fix.** A new part needs the size, time stamp and target of the file's listing. A file that is overwritten in place and
given its old size and time stamp cannot be told from a copy, except by the parts that were read before.

**Cost.** None beyond one `open` for each call with new parts.

**Test.** `ReadsNoNewPartThroughALinkThatLeadsElsewhere` in `tests/agent/input_checker_test.cpp`.
