# With hubs, `localhost` in the host file means the hub

**Found by** independent testing of the launchers, by a model.

**How it showed.** The start failed with "the port is in use".

**Cause.** A hub ran `ssh localhost`.

**Fix.** The launcher calls a loopback name itself.

**Cost.** One more login.

**Test.** `test_no_hub_takes_localhost_for_itself` in `tests/launch/test_endings.py`.
