# With `--dir` lost, nothing missed a host that still had results

**Found by** independent testing of launches over ssh, by a model.

**How it showed.** The launcher was lost with its `--dir`, and the job went on without one of its hosts, or from the archive on another. The status was 0,
and that host's files were missing.

**Cause.** Only `--dir` knew which hosts owed files.

**Fix.** A job has a roster of the ledgers of all its hosts, which `--dir` and each host keep. A `--dir` that hears of a ledger or a run that it
does not know holds that host in doubt until it has checked its copies. With a doubt left the status is 1, and the message names the host.

**Left open in 0.3.0** if the job goes on from its archive, and none of its hosts is left to tell. Taking the hosts from the archive's roster was tried. It failed jobs that had
lost nothing, as in `test_the_forecast_resumes_from_its_archive_on_new_machines`. The archive would have to know up to which save each host had delivered.

**Cost.** A few small synced writes at the start. After a lost `--dir`, a host that is gone for good gives status 1 even if all its files had arrived, until
`.polder-uncollected` is deleted as the message says.

**Since 0.4.0** ([results by position](../results-by-position.md)). There is no roster. The spans that hosts have delivered must lead each rank from the start to the end.

**Test.** `test_a_lost_dir_does_not_hide_a_host_that_is_left_out` and the next in `tests/launch/test_lost_launcher.py`.
