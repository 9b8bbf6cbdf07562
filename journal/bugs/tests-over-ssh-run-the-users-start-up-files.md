# Tests over ssh ran the user's start-up files

**Found by** a run of the tests that stalled.

**How it showed.** Every login over ssh took up to 60 s.

**Cause.** Each ran the real `.bashrc`, where pyenv waited for a stale lock. A login that a test had killed had probably left it.

**Fix.** The tests' sshd gives its logins a home of their own.

**Cost.** None.

**Test.** All tests over ssh.
