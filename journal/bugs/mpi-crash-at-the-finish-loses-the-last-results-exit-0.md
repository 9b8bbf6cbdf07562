# One crash as an MPI job finishes loses that host's last results

**Found by** independent testing of MPI programs over ssh and Slurm, by a model.

**How it showed.** A result was missing, with status 0.

**Cause.** A rank removes its notes at the end. A replay that found the value which says so took every disk to have all changes.

**Fix.** That value has the identity of each folder with notes, and holds only there.

**Cost.** None.

**Test.** `test_a_replay_on_another_disk_writes_although_the_rank_had_come_to_its_end` in `tests/mpi/test_mpi_ordeals.py`.

**Left.** Two clones of one disk image give a folder that was in the image the same identity.
