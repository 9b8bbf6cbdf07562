# An upgrade from b48aecc put unprinted lines aside without a word

**Found by** independent testing of backup, restore and upgrade, by a model.

**How it showed.** A job of b48aecc lost its launcher, ran on and was stopped. The new build resumed it with status 0. Lines 14 to 44
were only in `unread-output` on one host, and nothing said so.

**Cause.** 0bf70ec moved the old `output` there, so as not to repeat it, and set no message. It also replaced any `unread-output`.

**Fix.** The run names the file and the host, and an existing file is added to. The lines are still not printed: b48aecc noted nowhere
which of them its launcher had got, so printing them would repeat a whole run's output after every plain stop.

**Cost.** The notice also comes after a plain stop, once.

**Test.** `test_an_upgrade_from_the_first_release_repeats_no_line` in `tests/launch/test_delivery.py`.
