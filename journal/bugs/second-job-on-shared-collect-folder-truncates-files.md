# A second job on a shared `--collect` folder makes the first cut its own files short

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** Two jobs collect to one folder that the hosts share (a home folder), and the first one's ssh then reconnects, or a lost
host returns. A program that clears its output folder removes the marker too. Expected: 150 rows. Got 34, with status 0, and the rest is
nowhere.

**Cause,** at `cd084d8`: src/cli/remote/assignments.cpp:70 deletes every marker, also a live job's. relay.cpp:204 then takes the folder for
unshared, and the receiver renames a copy over the file that the program has open (read).

**Fix.** A launcher removes only its own job's markers, and a stand-in remembers whether the host shares the folder. Left open in 0.3.0: an agent
that starts after the program itself has removed the marker.

**Cost.** None.

**Since 0.4.0** ([results by position](../results-by-position.md)). A host that has missed the marker offers its files first. One with the launcher's inode number gets a mark beside it, and a host
that sees the mark sends nothing from there.

**Test.** `test_a_job_leaves_the_marker_of_another_in_place` in `tests/launch/test_delivery.py`.
`test_no_copy_replaces_its_original_in_a_shared_folder` in `tests/launch/test_collect.py`.
