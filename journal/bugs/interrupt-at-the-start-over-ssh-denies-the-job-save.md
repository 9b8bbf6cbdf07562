# Ctrl-C at the start of a resume over ssh denied the job save

**Found by** independent testing of backup, restore and upgrade, by a model.

**How it showed.** The launcher said that there was no job save yet.

**Cause.** It went by the hosts' reports, and none had come.

**Fix.** It also goes by the events in `--dir`, as a local launcher does. So does `polder status`, which had said that no job has run there.
It gives the job save and the state `unknown`, since nothing was heard of the hosts.

**Cost.** None.

**Test.** `test_an_interrupted_start_names_the_job_save` in `tests/launch/test_delivery.py`.
