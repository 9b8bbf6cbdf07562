# In a larger allocation the seats take blank disks of a shared `--dir`, and the saved job starts anew

**Found by** independent testing, by a model.

**How it showed.** The trigger: the manual's batch script with a shared `--dir` saves and halts on 3 nodes. The same script is
submitted with 6 nodes, so 3 machines and 3 spares. The steps on the first three nodes start 2 s later than the others (slurmd is
paused). Expected, and what came: a resume from 35. Got "the last run's job save is on none of these disks, so the job starts
anew", and lines 0 to 32 again. The save was whole in `job/disk0` to `disk2`.

**Cause.** By reading: `claim_disk` (cli/remote/disk_claim.cpp) gives the lowest free `diskN` to whichever relay comes first, so
spares can take all saved disks, and the seats make new ones. The seats are the founders, know no past, and `draw_up_plan` does
not wait for standbys. Unlike `blank-spares-begin-a-saved-job-again`, these disks are new, so records on spares do not cure it.

**Fix.** Relays take the job's folders by worth: the latest run's first, and among them those that had a seat. A launcher that
sees saved disks starts no spare until most founders have taken theirs, and no run starts without most founders.

**Cost.** Spares start a moment later in such a resume.

**Test.** `test_more_hosts_and_then_fewer_find_the_newest_disks` in `tests/launch/test_other_fleets.py`.
