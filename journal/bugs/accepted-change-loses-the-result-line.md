# An accepted change lost the line with the result

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** A mended solver that converged before the old one had failed printed nothing, with status 0.

**Cause.** The plan kept the mark of the old program.

**Fix.** A run with an accepted change skips no line after its save, and says that its lines replace those (`src/protocol/lifecycle/first_mark.cpp`).

**Cost.** Lines that are the same come twice.

**Test.** `test_a_resume_prints_again_only_if_it_may_differ` in `tests/cli/test_resumed_lines.py`.
