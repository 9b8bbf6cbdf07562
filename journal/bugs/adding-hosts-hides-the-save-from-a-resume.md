# Adding hosts hid the save from a resume

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** Each old host got two agents for its four disks, and the resume was refused.

**Cause.** Agents were dealt evenly over the new list of hosts.

**Fix.** The survey of the hosts counts the job's disks, and each gets an agent. A launch that made no survey, and is refused for want of disks, makes one and
tries again if that finds more.

**Cost.** With an archive, a resume on a changed list of hosts now surveys them too.

**Test.** `test_added_hosts_hide_no_disk_of_the_others` in `tests/launch/test_other_fleets.py`.
