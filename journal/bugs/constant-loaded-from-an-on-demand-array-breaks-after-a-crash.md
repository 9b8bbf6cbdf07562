# A constant that was loaded from an array on demand broke after a crash

**Found by** independent testing of the stencil library, by a model.

**How it showed.** After a rollback the job failed as "not deterministic", or hung.

**Cause.** Such reads were replayed as observed values, by position and order. A restored worker loads at another position, and other boxes. So does `prepare`.

**Fix.** Once a program has declared a constant, rounds withhold no array, and the declaration publishes what the last round withheld. Only reads of what was withheld are recorded, and none in `load`. A `load` that calls `observe` is refused, since no later load could get that value.

**Cost.** Beside a stencil's constant, an array that is open on demand costs what an open one does.

**Test.** `Constants` and `Prepare` in `tests/stencil/any_shape_test.cpp`. Also `test_a_constant_is_loaded_again_from_owners_that_have_gone_on`.

**Not built.** Letting any later round answer would cost nothing. But another pod may have finished with the stencil and changed the array, and the replay would then load other values in silence.
