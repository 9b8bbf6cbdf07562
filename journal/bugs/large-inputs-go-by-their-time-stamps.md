# Large inputs went by their time stamps

**Found by** a review of the check of inputs, by a model.

**How it showed.** In a folder of over 64 MiB, an unread file that was edited with its time stamp kept was taken, and one that was
only touched was refused. A store through a mapping that stayed open changed a large file and no stamp.

**Cause.** The listing of such an input held sizes, samples and time stamps, to spare each machine from reading all of it. And the
kernel stamps a store only if its page is clean.

**Fix.** A listing holds the digest of each file. So that the job reads a large input about once, and not once for each machine, they
take its blocks of 16 MiB in random order and put the digests into the ledger, under the file's inode, size, mtime and ctime. None
waits for another. Any other stamp has the file read again, so the rule for a host's own copy is gone too. Before a digest is
remembered, the file's dirty pages are written back, so the next store stamps it.

Not chosen: refusing on a new ctime, which a `chmod` moves and nobody can put back; and reading in the background, which leaves a
time in which a touch cannot be forgiven.

**Cost.** A job's first start waits until the input is read: its size over what all machines read in a second. A host with a copy of its
own reads all of each file that it uses. A resume reads nothing that has the same stamp. The ledger gains 16 bytes for each block.
On tmpfs, a file that is not checked in parts is read at each opening.

On tmpfs no store need stamp a file. So one that a worker holds open there is read again, before each line and save, while anybody has it open for
writing, which a lease shows, and once after each writer has closed it, which inotify shows. With no writer, that costs one more reading after each opening.

**Still open,** on tmpfs alone: a store through a mapping goes unseen in the unread rest of an input that is read bit by bit. In another user's file, which
takes no lease, it shows only once the writer has closed it.

**Test.** `tests/faults/test_unseen_changes.py`, and
`ReadsNoBlockThatAnotherMachineHasReadUnderTheSameStamp` with its neighbours in `tests/agent/input_checker_test.cpp`.

**Closed in 0.4.0** by [checking inputs as files](../inputs-are-checked-as-files.md). The lease and inotify are gone. A file on tmpfs is read again for each save and the finish, and so is one whose remembered
digest has let a new part through. `test_a_store_into_an_unread_file_of_a_folder_on_tmpfs_is_noticed` covers that.
