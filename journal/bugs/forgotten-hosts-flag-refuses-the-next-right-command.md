# After one refused command without `--hosts`, the right one was refused too

**Found by** independent testing of backup, restore and upgrade, by a model.

**How it showed.** The host file named `localhost` and others. A command without it was refused for missing seats, and the next, right one because the
hosts did not see a local save.

**Cause.** The local launcher dropped the note of the hosts' job before its run was refused.

**Fix.** It puts the note back after a refusal.

**Cost.** None.

**Test.** `test_a_refusal_on_one_host_does_not_spoil_the_resume_on_several` in `tests/launch/test_other_fleets.py`.
