# An unquoted `1,250` is read as 1 if the row's last cell is empty

**Found by** independent testing, by a model.

**How it showed.** The trigger: `time,flow,remark` with `column = "flow"`, and the typed row `1800,1,250,`. No fault. Expected,
and what came: a refusal, as when the row has a remark. The peak of 1,250 m³/s is read as 1, with status 0.

**Cause.** apps/flood/input/table_lines.cpp, `cut`, drops empty cells at the end, so the row of four cells seems to
have the header's three. series_checks.cpp, `refuse_stray_cells`, looks only at longer rows.

**Fix.** Rows are measured as written, with their empty cells. Two numbers that could be one are refused if the row is longer than the
header and the other rows, or if the second stands in a column that other rows leave out or fill with text.

**Cost.** None.

**Test.** `FindsANumberThatACommaHasSplit` in `tests/flood_files/series_file_test.cpp`.
