# A smaller allocation claims only the lowest disks of a shared `--dir`, and misses the newest save

**Found by** independent testing, by a model.

**How it showed.** The trigger: one batch script with a shared `--dir`, in allocations of 3, 6 and 3 nodes. In the second, the
first three nodes start their steps 2 s late, so its seats are on `disk3` to `disk5`. Expected, and what came: a resume from 72.
Got status 2, "half or more of the machines that ran the job last are not here ... pass --without-majority". With that flag the
job goes on from 35, while 72 is whole in the same `--dir`.

**Cause.** By reading: `machines_of_saved_job` (cli/remote/fleet.cpp) counts the last run's seats and not its spares, and
`claim_disk` takes the lowest free folders. So `disk3` to `disk5` get no agent. Seats also move to high disks when a node fails
and a spare takes over.

**Fix.** Relays take the job's folders by worth, not by number. The launcher reads the records that it can see, and starts as many
agents as it takes to cover each disk with a seat or a part of the save.

**Cost.** None.

**Test.** `test_more_hosts_and_then_fewer_find_the_newest_disks` in `tests/launch/test_other_fleets.py`, and
`OfTheLatestRunsSeatsGoFirst` in `tests/launch/disk_claim_test.cpp`.
