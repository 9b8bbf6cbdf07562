# A save of an earlier release forgot a `return`

**Found by** independent testing of upgrades, by a model.

**How it showed.** `cd084d8` was stopped after a solver had returned `True`. The resume went on with `False`, and gave 379,021 for
400, with status 0.

**Cause.** Those releases [kept no exits](early-exit-forgotten-on-reentry.md), and a loop without a record passed for one that ran out.

**Fix.** The save does not have the answer. New saves carry a mark. Without it, Python fails the resume at a finished loop with a way
out that could matter: a `return` whose value is used, an `else`, or a `break` that sets something. The save stays, and the message
says how to write the outcome into the program. Independent testing of the first version found stores before the `if` and in called
functions passed over, and loops refused whose only way out was a `raise`.

**Cost.** One page for each worker in a save. Such a loop is refused even if it did run out, or its value was only printed. So is a
`break` with `else: raise`, which `cd084d8` could not resume either.

**Test.** `test_a_save_without_exits_is_refused_where_one_matters` in `tests/saves/test_old_saves.py`.

**Left open by 0.3.0** in C and C++, which cannot see a loop's body. To refuse every finished loop would shut out nearly all old saves. Those
resume as they did under their own release. The save's count of supersteps could show that some loop was left early, but a `break`
leaves the very same save, and the manual's solver ends so.

**In 0.4.0** one rule serves all languages: [a save whose counts show an early exit is refused](../kept-variables.md#old-saves) until the user passes `--accept-incomplete-save`.
`tests/saves/test_old_exits.py` and `tests/worker/old_exits_test.cpp` replace the test above. An exit that the counts hide has no possible fix, and stands in the manual as a rule.
