# Accepted inputs were forgotten in a crash before the next save

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The resume went back to the save's copy of the old file, with status 0.

**Cause.** The new versions were only in the control store.

**Fix.** They are in the ledger's log, with the run that accepted them, and a later acceptance wins over the save. If
the file has the save's content again, the save wins.

At first only the machine that printed had synced its log, so the others went by the save and the resume was refused.
Every machine syncs when it hears of an acceptance. One with a fresh disk and no archive may still cause one such refusal.

**Cost.** In a run with either flag, an `fdatasync` for each batch of new files.

**Test.** `test_an_acceptance_lasts_through_a_power_cut` in `tests/faults/test_remembered_versions.py`.
