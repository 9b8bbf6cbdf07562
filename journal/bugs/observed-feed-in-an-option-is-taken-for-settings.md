# An observed `--feed=gauge.yaml` was taken for settings

**Found by** independent testing of recent fixes, by a model.

**How it showed.** The feed changed, and a resume was refused or a finished job ran again. If two agents found it in different versions, the job did
not start. 0.4.0 ran all three.

**Cause.** The file of an option had joined the fingerprint, which excused only files that the job writes.

**Fix.** An observed file is left out too. Machines do not compare the files of options as they start: the ledger does, if the job reads them.

**Cost.** None.

**Test.** `test_an_observed_file_may_be_named_like_settings` and `test_machines_may_find_a_feed_in_different_versions` in
`tests/faults/test_outputs_and_feeds.py`.
