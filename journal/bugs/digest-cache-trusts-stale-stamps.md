# The cache of digests may trust a stale stamp

**Found by** reading the code, in independent testing by a model. None of the three was shown, and there is no test: this
host has no NFS and no Lustre.

**NFS** answers `stat` from a cache for up to a minute, but asks its server on `open`. So the stamp of a digest or a listing is
taken from an open file. That costs an `open` for each look.

**Coarse time stamps.** A digest was remembered once its file had rested for 20 ms. If the stamp is a whole second, the rest
is two seconds.

**`mmap`.** The first write to a clean page moves the stamp, so a process that maps a file and writes to it is noticed. Further
writes to a page that is still dirty are not, until the kernel has written it back and it is written to again. That has since
been closed: the agent has a file's pages written back before it trusts its stamp, and reads a file on tmpfs again for each save. See
`ReadsNoNewPartAfterAStoreThroughAnOpenMapping` in `tests/agent/input_checker_test.cpp`.
