# Behind a link, `--collect` never updates a copy whose inode number equals the source's (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: results/frames is a link to each machine's own fast disk (a fresh tmpfs). A file there is
collected once, and then rewritten. No fault. Expected, and what came: "final: 3.1 m". Got "so far: 0.2 m", with status 0.

**Cause.** By reading: `is_the_original` (src/cli/remote/collect.cpp:34) compares inode numbers of different hosts. File systems
that are made alike hand out the same numbers, so the first copy passes for the original. Later versions are dropped, with a
receipt.

**Fix.** None yet. An idea: Compare ctime and size too, or let the sender look for the receiver's draft beside its file.

**Cost.** None.

**Test.** None yet.
