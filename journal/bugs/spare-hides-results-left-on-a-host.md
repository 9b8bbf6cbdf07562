# With a spare, the same command exits with 0 while the host that owes results is still out of reach

**Found by** independent testing, by a model.

**How it showed.** The trigger: 4 hosts and `--spares 1`. One host's sshd is down at the end, which gives status 1. The same
command is given while it still is. Expected, and what came: Status 1 again. Got status 0, with 3 of 4 files.

**Cause.** By reading: `check_results` (src/cli/remote/launcher.cpp:206) passes over a machine with no report in this run, and
nothing remembers the hosts that owed files. So also after a halt, if the resume does without that host (read).

**Fix.** Debts are kept in `--dir`: see collect-loses-saved-files-of-a-dead-host-exit-0.md.

**Cost.** As there.

**Test.** `test_a_host_that_dies_before_its_first_file_fails_each_run_until_it_is_back` in `tests/launch/test_collect.py`.
