# CF units of time were refused

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** `hours since 2024-07-01 12`, and two other forms that UDUNITS reads, were refused.

**Cause.** The epoch went through the reader of series' dates.

**Fix.** UDUNITS reads it. Its calendar is Julian before 1582, so the date is taken from it and counted again, which keeps
proleptic files as they were.

**Cost.** None.

**Test.** `test_further_forms_of_one_storm` in `tests/flood_files/test_file_claims.py`.
