# A collected folder that is private on the hosts is open to all on the launching machine (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: The program gives `results` itself mode 700, and then writes files of mode 644 in it. Expected,
and what came: Another user reads neither. It cannot read the host's file, and can read the copy.

**Cause.** By reading: `modes` has nothing for the top folder, which the launcher makes (src/cli/remote/assignments.cpp,
`mark_for_collecting`). An inner folder gets its mode only when it is made (collect.cpp:84), so a later chmod is not followed
either (read).

**Fix.** None yet. An idea: Take from a copy's mode the rights that any folder on its way denies.

**Cost.** None.

**Test.** An expected failure in `tests/launch/test_open_bugs.py`.
