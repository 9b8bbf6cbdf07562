# An upgrade from b48aecc over ssh printed all old lines again

**Found by** independent testing of backup, restore and upgrade, by a model.

**How it showed.** After a plain stop under b48aecc, the resume began with every line of the old run.

**Cause.** That release kept no receipts. The relay made the file before it asked whether there was one, and so read that nothing had been printed.

**Fix.** An `output` with no receipt is first renamed to `unread-output`, on that host.

**Cost.** None.

**Test.** `test_an_upgrade_from_the_first_release_repeats_no_line` in `tests/launch/test_delivery.py`.
