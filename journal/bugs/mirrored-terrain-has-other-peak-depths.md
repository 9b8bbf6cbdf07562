# A mirrored terrain has other peak depths (open)

**Found by** independent testing of [the fix for breaches](breach-passes-too-much.md), by a model. That fix has caused it.

**How it shows.** In four random towns, peaks differ from the mirror's by up to 0.03, 0.06, 0.19 and 0.42 m, and by over 0.05 m in 32 of their 57,600 cells.
Among thin oblique walls it was up to 0.85 m, before [junctions were told from breaches](side-street-dams-a-street-that-lies-off-the-grid.md).

**Cause.** Of two spans that are equally short the first is taken, and only one of them may find open ground. A face between two equally near open grounds also takes the first.

**Not tried.** A face has room for one crest, which holds in one direction. The fix for breaches stays, since it took an error of 2.6 times out of their flow, and brought Merewether nearer to TUFLOW.

**Test.** `test_a_mirrored_town_has_the_mirrored_peaks` in `tests/flood/test_weir.py`, an expected failure.

**Closed in 0.4.0** by the staggered scheme, which replaced the rules and the expected failures above. `test_a_mirrored_town_has_the_mirrored_peaks` in `tests/flood/test_weir.py` passes.
