# A renamed `--dir`, or other hosts, started a saved job anew

**Found by** independent testing of backup, restore and upgrade, by a model.

**How it showed.** With no `--scratch`, a stopped job's `--dir` was renamed on the launching machine. It printed from 0. So it did on three other
hosts.

**Cause.** The guard compared the path from `--scratch` to `--dir`, which was `.` both times, and nothing compared the hosts.

**Fix.** `--dir` notes the hosts too. If they or the scratch differ from the last run's and no disk is in sight, the launcher asks the hosts for the
job, and refuses if none has it. The same hosts with empty disks still start anew, as the guarantees say.

**Cost.** One more login for such a resume.

**Test.** `test_a_save_is_not_passed_over_in_another_place` and `test_a_job_whose_disks_are_all_lost_starts_anew` in
`tests/launch/test_other_fleets.py`.
