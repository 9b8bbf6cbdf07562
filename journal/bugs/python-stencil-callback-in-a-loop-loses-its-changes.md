# What a Python stencil's `watch` appends to a list is lost silently, also inside a loop

**Found by** independent testing of the clients, by a model.

**How it showed.** A `watch` had 444 of 600 readings after a stop.

**Cause.** The variables went back to the start of the outer superstep, while the cells did not.

**Fix.** An advance within a loop has a record of its own. It has its own tag, so saves of 0.4.0, which have none, still line up.

**Cost.** Two looks for each such advance.

**Test.** `test_what_a_stencils_callback_changes_in_a_loop_is_restored` in `tests/languages/test_python_objects.py`.
