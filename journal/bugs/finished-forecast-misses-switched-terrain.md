# A finished forecast missed a switched terrain link

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The link was switched to an older survey, and the old results stood.

**Cause.** A large input counted as unchanged if its ctime lay before the job's first look.

**Fix.** It is compared with its listing: see
[switched-large-folder-mixes-two-versions](switched-large-folder-mixes-two-versions.md).

**Cost.** A touched input of over 64 MiB that is read bit by bit makes the job run again, as before.

**Test.** `test_a_link_that_is_switched_to_older_files_makes_another_job` in `tests/cli/test_finished.py`.

The script that first showed it has a time step of 0.5 s, which the present scheme refuses for its inflow. A copy
with 0.1 s, and no other change, shows the bug before the fix and not after it.

Inputs of over 64 MiB [now go by their content](large-inputs-go-by-their-time-stamps.md) too.
