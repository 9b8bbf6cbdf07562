# `--collect` takes anybody's deletion for the job's

**Found by** independent testing of `--collect`, by a model.

**How it showed.** A result, or its whole folder, was deleted on a host before it had been sent. The job ended with status 0 and without the file.

**Cause.** The manifest entered every missing file as removed by the job, and passed over a notice whose file was gone. The sender passed over a wanted file that was gone.

**Fix.** The preloaded library tells of each removal and rename beforehand. A file that was heard to be written, and is gone with no such word, is entered as lost, so the
launcher fails unless it has those bytes. A write that never reached the manifest counts as lost only once its agent has posted again. Otherwise a crash in a loop that writes
and renames would leave a draft's name lost. A last round that misses a file has the manifest updated, and runs again.

The first version failed a calm job whose `gzip` ran with no environment, and one whose agent crashed before it had posted a removal. Now the start of such a tool, or of a static one, excuses the files written before it.
Removals are posted as promptly as writes, and an update for a lost agent blames nobody.

**Cost.** About ten system calls for each name that a worker removes or renames under `--collect`. Each start of a program reads its header. A job fails with status 1 if its own tool behind `env -i` deletes a worker's file that
has not arrived. Those excuses [hid other deletions](some-deletions-of-results-go-unseen.md), and are gone.

**Test.** `test_a_result_that_somebody_else_deletes_is_missed` in `tests/launch/test_deleted_results.py`.
