# Python took a boolean mask for the indices 0 and 1

**Found by** independent testing of the clients, by a model.

**How it showed.** `step.add(a, mask, 1)` added to cells 0 and 1.

**Cause.** Booleans passed as integers, for indices too.

**Fix.** A mask of the array's shape stands for its true cells. Other booleans are refused.

**Cost.** None.

**Test.** `test_a_boolean_mask_picks_its_true_cells` in `tests/languages/test_python_values.py`.
