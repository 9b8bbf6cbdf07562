# A replay dropped new rows of a table, and tore NumPy's arrays

**Found by** independent testing of a fix, by a model. No release has it.

**How it showed.** A program wrote a head only if its file was new, or logged a warning only in its first execution. After one crash as many later rows were missing, with status 0. A file to which `np.save` appends could not be read.

**Cause.** The replay left out as many lines as the earlier execution had been heard to write, whatever they said. NumPy's headers are heard, and its data are not.

**Fix.** A write is left out only if this rank has appended the same bytes before, and nothing else stands among them or after them. After a difference, all is appended.

**Cost.** Open logs with times, and those of several ranks, [double their lines again](replay-doubles-appends-that-nobody-hears.md).

**Test.** The habit `gives_a_new_table_a_head`, `test_a_replay_that_logs_less_loses_no_row` and `test_arrays_that_numpy_appends_stay_whole`.
