# A save on hosts outlived a `--start-over` elsewhere

**Found by** reading the code, and by independent testing of backup, restore and upgrade (`discarded-job-comes-back-on-its-old-hosts`), both by a model.

**How it showed.** A job was stopped on three hosts, and then finished with `--start-over` on the launching machine, or on three other hosts. The command on the
first three resumed the discarded save, with status 0.

**Cause.** Only the agents of a run with that flag discard anything, each on its own disk.

**Fix.** `--dir` notes the ids of the last 64 jobs that `--start-over` has discarded there. A host empties a disk with one of those before it gives it to an agent.

**Wrong at first,** as independent testing showed. A local `--start-over` that was refused had discarded the job all the same, and a job that came back
from an archive stayed on the list (`test_a_refused_start_over_discards_nothing`, `test_a_discarded_job_that_is_restored_keeps_its_saves`).

**Cost.** None.

**Left.** A job of cd084d8 has no id in its `--dir` until it has been resumed once.

**Test.** `test_a_save_on_hosts_does_not_outlive_a_start_over` in `tests/launch/test_other_fleets.py`.
