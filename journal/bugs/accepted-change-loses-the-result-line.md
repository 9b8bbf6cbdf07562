# An accepted change lost the line with the result

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** A mended solver that converged before the old one had failed printed nothing, with status 0.

**Cause.** The plan kept the mark of the old program.

**Fix.** The same as [resume-never-prints-lines-after-other-observations](resume-never-prints-lines-after-other-observations.md).

**Cost.** As there.

**Test.** `test_a_resume_prints_again_only_if_it_may_differ` in `tests/cli/test_resumed_lines.py`.
