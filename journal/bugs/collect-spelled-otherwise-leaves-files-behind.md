# `--collect results/` after `--collect results` never fetches what was left, and exits with 0

**Found by** independent testing, by a model.

**How it showed.** The trigger: A job ends with status 1, because one host's sshd is down. With it back, the command is given
again with a trailing slash. Expected, and what came: 3 files, or a status that is not 0. Got 2, and status 0.

**Cause.** By reading: The ledger's key hashes the path as typed (src/cli/remote/assignments.cpp:57, file_sender.cpp:44). A new
ledger takes the job's own files for what was there before. The same must follow from `./results`, a changed host name, or
`--collect` first given at a resume (read).

**Fix.** The path is normalized. And every relay notes from when to when the job was on its host, so a ledger that has missed a run takes
the files of that time for the job's. That covers a spelling through a link, and `--collect` first given at a resume or after the finish.

**Cost.** Each host keeps a small file under `collected-UID/` in its scratch folder, also without `--collect`.

**Test.** `test_another_spelling_of_the_folder_fetches_what_was_left` and `test_the_flag_may_be_added_once_the_job_has_finished` in
`tests/launch/test_collect.py`.
