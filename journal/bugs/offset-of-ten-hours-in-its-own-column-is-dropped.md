# An offset of `+1000` beside the clock time is passed over, and the series is ten hours late (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: rows such as `2024-06-30 00:00:00 +1000 1`, as `%F %T %z` writes them in Sydney, with spaces or
commas, the label `offset`, and `column = "flow"`. The scenario has another `time_zone`. No fault. Expected, and what came:
converted, as `+0930` is. The offset is dropped, with status 0. By the code, so are `+1100`, `+1200`, `-1000` and `+0545`.

**Cause.** By reading: apps/flood/input/table_dates.cpp, `find_zone`: `is_zone` takes only `[-+]0\d[03]0`, and `zone_label` does
not know a plain `offset`.

**Fix.** None yet. An idea: a column right after the time, whose cells all have a sign and four digits of up to 1400, holds
offsets unless it is the chosen one. Take the label `offset` too.

**Cost.** None.

**Test.** An expected failure in `tests/flood_files/test_open_bugs.py`.
