# `--collect results/` after `--collect results` never fetches what was left, and exits with 0 (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: A job ends with status 1, because one host's sshd is down. With it back, the command is given
again with a trailing slash. Expected, and what came: 3 files, or a status that is not 0. Got 2, and status 0.

**Cause.** By reading: The ledger's key hashes the path as typed (src/cli/remote/assignments.cpp:57, file_sender.cpp:44). A new
ledger takes the job's own files for what was there before. The same must follow from `./results`, a changed host name, or
`--collect` first given at a resume (read).

**Fix.** None yet. An idea: Normalize the path. Where a host has this job's disk and no ledger, take files since the job's first
start for its own.

**Cost.** None.

**Test.** An expected failure in `tests/launch/test_open_bugs.py`.
