# A restored backup was overwritten by the later job of its hosts

**Found by** independent testing of launches over ssh, by a model.

**How it showed.** `--dir` and the archive were copied, `--start-over` ran, and both copies were put back. The same command resumed the later job from
the hosts' disks, without a word, and replaced the restored save in the archive.

**Cause.** The hosts' records release a discarded job's save, wherever it lies.

**Fix.** The launcher tells the agents which saved job its `--dir` notes. If the archive has that job and the disks have left it behind, the run is
refused, and nothing is deleted. With another `--scratch` the restored job goes on.

**Cost.** It is refused also if the later job has finished, where the restored one used to go on. Either may be meant then, so that stays.

**Not changed.** Hosts that have a newer save of the same job resume from that, and the archive follows. If they have finished it, they say so, and the
restored save stays.

**Test.** `test_a_backup_is_not_overwritten_by_the_later_job_of_its_hosts` in `tests/launch/test_other_fleets.py`.
