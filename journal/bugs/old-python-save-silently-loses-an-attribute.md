# A Python save of 0.3.0 whose loop had changed an attribute opens, and gives a wrong result

**Found by** independent testing of upgrades, by a model.

**How it showed.** A job of 0.3.0 whose loop had run `model.dt /= 2` once printed 369.0 for 205.0 after the upgrade.

**Cause.** For a loop that was still open, only stores to names counted. All else had to change again to be noticed.

**Fix.** Any data, function or module of the program that the body names counts, and so does a use of `random`. The resume names
it, and goes on with `--accept-incomplete-save`. The save does not have the value.

**Cost.** More saves of 0.3.0 need that flag.

**Test.** `test_a_save_without_variables_needs_consent_if_a_loop_changes_one` in `tests/languages/test_python_variables.py`.
