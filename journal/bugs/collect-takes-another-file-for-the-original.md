# Behind a link, `--collect` never updates a copy whose inode number equals the source's

**Found by** independent testing, by a model.

**How it showed.** The trigger: results/frames is a link to each machine's own fast disk (a fresh tmpfs). A file there is
collected once, and then rewritten. No fault. Expected, and what came: "final: 3.1 m". Got "so far: 0.2 m", with status 0.

**Cause.** By reading: `is_the_original` (src/cli/remote/collect.cpp:34) compares inode numbers of different hosts. File systems
that are made alike hand out the same numbers, so the first copy passes for the original. Later versions are dropped, with a
receipt.

**Fix.** The same inode number is only a cause to ask: see cleared-shared-results-folder-truncates-files.md. Not chosen: comparing times and
sizes too, since a network file system may cache them.

**Cost.** Such a file is sent twice.

**Test.** `AnotherFileWithTheSameInodeNumberIsReplaced` in `tests/launch/collect_test.cpp`.
