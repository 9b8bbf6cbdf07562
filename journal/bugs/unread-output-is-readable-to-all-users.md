# Lines that were meant for a terminal become readable to all users

**Found by** independent testing of the launchers, by a model.

**How it showed.** Another user read `unread-output` and `unread-messages`.

**Cause.** They were made with mode 0644.

**Fix.** They are made with 0600.

**Cost.** None.

**Test.** `tests/cli/test_output.py` checks the mode where messages go to their refuge.
