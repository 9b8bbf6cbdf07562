# `--accept-changed-inputs` replayed the observed value that had failed the job

**Found by** reading the code, by a model.

**How it showed.** A job halted, and its resume failed. The manual's remedy for a bad observed value failed in the same way again. No release has this bug.

**Cause.** The flag [keeps a halt's saves](same-command-with-an-accept-flag-drops-the-halts-saves.md) if no input has changed, and an observed file is no input.

**Fix.** It counts as a change if the last run failed and had observed.

**Cost.** Such a resume starts from the job save.

**Test.** `test_an_accept_flag_observes_afresh_what_has_failed_the_job_since_a_halt` in `tests/saves/test_halted_saves.py`. Two tries without the halt showed nothing, since those failures left no saves of pods.
