# One crash failed a forecast with deep water

**Found by:** independent testing of the forecast, by a model.

**How it showed:** As in [the other case](one-crash-fails-a-forecast-as-not-deterministic.md), with a trench.

**Cause:** The short steps shut neighbours out by multiplying by 0, which a NaN passes.

**Fix:** The same bounds, also on what the short steps and the open edges give.

**Test:** `BlowUp.DependsOnNoBoxAndNoVectorWidth`.

The case that showed it crashed a machine once the status had reached 1,900 of 2,200 s. The status now moves once a period, and
seldom shows that. With 1,400 s in its place, 0.4.0 failed in its second run, and the fixed model passed 10 of 10.
