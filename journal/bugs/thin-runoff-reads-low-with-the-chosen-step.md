# Thin runoff read up to a fifth low with the chosen step

**Found by** independent testing of the flood model, by a model. `cd084d8` is within 1%.

**How it showed.** On cells of 2 to 5 m, a line had 0.79 to 0.90 of the rain above it, if a pond elsewhere shortened the step. The water itself moved rightly.

**Cause.** A line reports the flow that a face keeps. In a film the lead is great, so a step takes that flow only a few hundredths of the way to the one that moves the water.
It stalled once that was under half of its rounding unit. [The earlier fix](thin-runoff-on-large-cells-reads-low.md) scaled the unit by step and cell, but the error also goes with one over the depth squared.

**Fix.** Under 0.125 m, the unit goes with the depth too. Those cases now give 1.00 to 1.01.

**Cost.** Digests change wherever water is shallow. The flows of a 1 mm film have 7 more bits to send and save, and a face takes three more operations. Neither was measured.

**Test.** `test_a_pond_that_shortens_the_chosen_step_lowers_no_discharge` in `tests/flood/test_thin_runoff.py`.
