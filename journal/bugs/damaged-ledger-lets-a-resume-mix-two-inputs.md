# A damaged ledger let a resume mix two versions of an input

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** With one bit flipped in the only ledger, lines of the old input stood beside a total of the new one.

**Cause.** Any bad entry passed for an end that a power cut had torn.

**Fix.** A log begins with the number of its synced bytes, so one that falls short is known to be damaged, and is named. If no disk that had got as far has a sound one,
the resume may differ: it prints its lines anew and says so. A finished job runs again. The number is not in the record, since each machine's log has its own length.

**Cost.** A second sync whenever the ledger grows. Damage to a log of 0.4.0 or before still passes for a torn end.

**Test.** `test_lines_are_printed_anew_if_no_ledger_tells_what_they_rest_on` and `test_a_torn_end_of_a_ledger_is_no_damage` in `tests/faults/test_remembered_versions.py`.
