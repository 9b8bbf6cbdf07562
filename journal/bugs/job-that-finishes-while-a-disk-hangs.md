# A job that finished while its archive hung had no record of that, and exited with 75

**Found by** a review.

**How it showed.** The job printed its last line. Its agent gave up on the disk and exited with 75, and the same command ran the
end of the job again.

**Cause.** The record of the finish stood in the disk's queue behind the write to the archive. And an agent that gave up on its disk
always exited with 75, also after a finish or a drain.

**Fix.** The last record is written to the machine's own disk ahead of the queue. An agent that gives up on its disk exits with 0 if
the job has finished with all its lines printed, or if it was drained and let go.

**Cost.** None. The agent still waits out its limit for the disk first.

**Test.** `test_a_job_that_finishes_while_its_archive_hangs_has_finished` in `tests/faults/test_hung_disks.py`, and `RecordsTheFinishWhileTheArchiveHangs`
in `tests/agent/disk_test.cpp`. For the status, `test_a_host_whose_disk_hangs_exits_with_0_at_the_finish` in `tests/cli/test_cluster_form.py`. No test drains a machine whose disk then hangs.
