# `RemoteCommand` in the user's ssh settings stopped a launch

**Found by** a review of what the code assumes of other programs, by a model.

**How it showed.** ssh refused to run the relay.

**Cause.** It takes no command beside a configured one.

**Fix.** The launcher passes `-oRemoteCommand=none`.

**Cost.** It needs OpenSSH 7.6 or later.

**Test.** `test_a_remote_command_in_the_users_ssh_settings_is_passed_over` in `tests/launch/test_endings.py`.
