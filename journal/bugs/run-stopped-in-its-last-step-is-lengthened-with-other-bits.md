# A run that was stopped in its last step was lengthened with other bits

**Found by** independent testing of [an earlier fix](longer-run-has-other-bits.md), by a model.

**How it showed.** A stop about the last given step, and then a longer duration, gave another digest than a long run's, and a frame at the old end.

**Cause.** The look for news after that short step still took a duration.

**Fix.** It refuses one, and the run ends with the advice to go on by a hot start, as the manual says.

**Cost.** None.

**Test.** `Forecast.IsNotLengthenedAfterItsLastGivenStep`.
