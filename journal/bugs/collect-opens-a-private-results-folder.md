# A collected folder that is private on the hosts is open to all on the launching machine

**Found by** independent testing, by a model.

**How it showed.** The trigger: The program gives `results` itself mode 700, and then writes files of mode 644 in it. Expected,
and what came: Another user reads neither. It cannot read the host's file, and can read the copy.

**Cause.** By reading: `modes` has nothing for the top folder, which the launcher makes (src/cli/remote/assignments.cpp,
`mark_for_collecting`). An inner folder gets its mode only when it is made (collect.cpp:84), so a later chmod is not followed
either (read).

**Fix.** A copy loses the rights that a folder on its way denies on the host and grants on the launching machine. Those rights are part of a
version, so a later chmod of a folder has its files sent again. Not chosen: closing the launcher's folder, which may be a team's.

**Cost.** The names of the files can still be listed there.

**Test.** `test_a_private_results_folder_stays_private` in `tests/launch/test_collect.py`, and `AFolderThatIsClosedLaterClosesTheCopies` in
`tests/launch/collect_test.cpp`.
