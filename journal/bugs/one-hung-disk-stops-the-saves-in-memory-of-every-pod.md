# One hung disk stopped the saves in memory of every pod

**Found by** independent testing of the core, by a model.

**How it showed.** A pod that had nothing to do with the disk went 33 s without a save.

**Cause.** A line stays in memory until it is on all disks, which leaves room for only one more save. No write had a time limit.

**Fix.** A pod whose own part has been on disks for 3 s drops the line from memory, and saves on by itself. The script's pod went
3 s without a save.

A write that gets no further for the cut-off time, and at least 30 s, halts the job and names the disk. After one more cut-off
time the agent exits without it. Files are written in instalments of 8 MiB, at most four ahead of the disk, so that no call of a
slow disk looks like a hang. The thread's CPU time would have needed no instalments, but a layer that polls while it hangs uses
some too.

To evict such a machine after 15 s was the first idea. A shared volume that stalls would then evict them all.

**Cost.** A crash in such a pod costs the job save that was being written. The instalments are on the path of each save file.

**Test.** `test_one_hung_disk_holds_up_no_other_pods_saves` and `test_a_disk_that_stays_hung_halts_the_job` in
`tests/faults/test_departures.py`. The simulator draws hung disks.
