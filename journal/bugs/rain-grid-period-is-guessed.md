# The period of a rain grid was guessed

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** One extra scan made four fifths of the rain dry. Means whose bounds had been dropped fell an hour late. A hole in
a running total lost two intervals, and mean rates in buckets were refused.

**Cause.** The shortest interval was the usual one, and rates with no bounds always fell after their time.

**Fix.** The lower quartile is the usual interval. The median was the first idea, but it would take a file that lacks most
of its scans for a whole one. A change of cadence is asked about, as are means with no bounds. Running totals and buckets
share one calculation, which reaches over holes.

A grid that peaks below 0.01 mm/h is still taken. Weather models give such traces on dry days, its unit is stated in the
file, and a refusal would stop a sound daily forecast.

**Cost.** None.

**Test.** `test_further_forms_of_one_storm` in `tests/flood_files/test_file_claims.py`. `test_periods_are_not_guessed` in
`tests/flood_files/test_file_claims.py`. `test_a_hole_in_a_running_total_loses_no_rain` in
`tests/flood_files/test_file_claims.py`.
