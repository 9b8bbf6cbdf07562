# An accepted input fails the next resume once hosts that were down are back

**Open.** No data is lost.

**Found by** independent testing of [an earlier fix](resume-returns-to-a-halts-save-that-a-later-run-replaced.md), by a model.

**How it shows.** A job resumes with `--accept-changed-inputs` while two hosts are down, and loses power before its first job save. The next resume, with
all hosts and no flag, fails with status 1: the file "has changed". Giving the flag again finishes with the right result, but the message does not name it.

**Cause.** From reading the code: the acceptance is only in the second run's logs (`Resumption::add_logs`), which those hosts lack. They take it from the control store
if another host has put it there before they load their save (`Resumption::take_over`), and nothing orders those two.

**Not done.** No fix was tried. It would take a barrier between the hosts, before any of them loads a save.

**Test.** `test_an_accepted_input_holds_on_disks_that_were_away` in `tests/saves/test_whose_save.py`, expected to fail. That mark was strict at first,
until the test passed once in CI: the bug does not always show.
