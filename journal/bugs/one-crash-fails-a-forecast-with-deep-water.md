# One crash failed a forecast with deep water

**Found by:** independent testing of the forecast, by a model.

**How it showed:** As in [the other case](one-crash-fails-a-forecast-as-not-deterministic.md), with a trench.

**Cause:** The short steps shut neighbours out by multiplying by 0, which a NaN passes.

**Fix:** The same bounds, also on what the short steps and the open edges give.

**Test:** `BlowUp.DependsOnNoBoxAndNoVectorWidth`.
