# One crash failed a forecast as not deterministic

**Found by:** independent testing of the forecast, by a model.

**How it showed:** A replay across a period whose step was too long left other values, in 9 of 24 forecasts.

**Cause:** Such a period blew up into NaNs. The search for moving water took them for rest, so their spread followed the boxes, which a
replay cuts anew.

**Fix:** No step leaves a speed over 2^10 m/s, a depth over 2^20 m or a corrected flow over their product. Nothing overflows below those, so
there is no NaN to treat.

**Cost:** One vector operation for each cell and each face. No period that stands has other bits.

**Test:** `BlowUp.DependsOnNoBoxAndNoVectorWidth`, which compares random boxes with the plain loop at every step.

Patching each place that mistreats a NaN had been tried, and left some values that followed the box.
