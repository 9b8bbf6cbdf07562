# An accepted input failed the next resume once hosts that were down were back

**Found by** independent testing of [an earlier fix](resume-returns-to-a-halts-save-that-a-later-run-replaced.md), by a model.

**How it shows.** A job resumes with `--accept-changed-inputs` while two hosts are down, and loses power before its first job save. The next resume, with
all hosts and no flag, fails with status 1: the file "has changed". Giving the flag again finishes with the right result, but the message does not name it.

**Cause.** From reading the code: the acceptance is only in the second run's logs (`Resumption::add_logs`), which those hosts lack. They take it from the control store
if another host has put it there before they load their save (`Resumption::take_over`), and nothing orders those two.

**Fix.** Each machine puts the versions that differ from the save into its record, as the entry `inputs.accepted`. The next plan carries that to every host
before any loads a save, so no barrier is needed. Versions that were accepted but equal the save's stay out, or the entry would list every Python module.

**Test.** `test_an_accepted_input_holds_on_disks_that_were_away` in `tests/saves/test_whose_save.py`. Before the fix it failed in most runs, but not in all.
