# Large inputs go by their time stamps (open)

**Found by** a review of the check of inputs, by a model.

**How it showed.** In a folder of over 64 MiB, an unread file that is edited with its time stamp kept is taken, and one that is
only touched is refused. A store through a mapping that stays open changes a large file and no stamp.

**Cause.** To know the first version of a part that is not read yet, the job would have to read all of it at the start. To know
that a file is unchanged when the kernel does not say, it would have to read it at every opening.

**Fix.** None. The first user's terrain has terabytes, of which a worker reads a sliver. The ctime would show the edit, but it
also moves with a `chmod` or a new link, and cannot be put back, so a sound job could never resume.

**Cost.** None.

**Test.** The three expected failures in `tests/faults/test_unseen_changes.py`.
