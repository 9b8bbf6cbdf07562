# An unquoted `1,250` is read as 1 if the row's last cell is empty (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: `time,flow,remark` with `column = "flow"`, and the typed row `1800,1,250,`. No fault. Expected,
and what came: a refusal, as when the row has a remark. The peak of 1,250 m³/s is read as 1, with status 0.

**Cause.** By reading: apps/flood/input/table_lines.cpp, `cut`, drops empty cells at the end, so the row of four cells seems to
have the header's three. series_checks.cpp, `refuse_stray_cells`, looks only at longer rows.

**Fix.** None yet. An idea: count a row's cells before the empty ones are dropped, and refuse one that is longer than the header
and the other rows, and has a number in a column of text.

**Cost.** None.

**Test.** An expected failure in `tests/flood_files/test_open_bugs.py`.
