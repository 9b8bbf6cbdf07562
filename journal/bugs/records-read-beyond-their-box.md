# The loops for peaks read cells beyond their box

**Found by:** ThreadSanitizer.

**How it showed:** A race was reported in `RecordPeaks`. No result changed.

**Cause:** They loaded whole vectors at a row's ends, where another thread writes. So did those for times and hazards.

**Fix:** They read only their own lanes.

**Test:** `Records.TouchNoCellBeyondTheirBox`, which puts a forbidden page after the box.

ThreadSanitizer was not run again.
