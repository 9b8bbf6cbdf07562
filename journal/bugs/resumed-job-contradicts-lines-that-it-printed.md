# A resumed job contradicted lines that it had printed

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** 150 printed observations added up to 65,156, and the result was 66,595.

**Cause.** The steps after the save were computed from new values, and their lines were held back.

**Fix.** The same as [resume-never-prints-lines-after-other-observations](resume-never-prints-lines-after-other-observations.md).

**Cost.** As there.

**Test.** `test_a_resume_prints_again_only_if_it_may_differ` in `tests/cli/test_resumed_lines.py`.
