# An input that was first read after the last save was forgotten

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Lines from before a power cut showed the old version, and the total the new.

**Cause.** Versions were kept only in saves and in the control store.

**Fix.** Each agent appends what it hears to a log, and syncs that before its workers' lines pass and before it writes a
record. A resume adds the logs to the save's ledger. They hold no copies, so a file that has changed is refused. The log
takes records in the store's order and not as they are made, so that of two versions the same one wins on every disk.

**Cost.** One `fdatasync` before a superstep's lines, if the ledger has grown since the last.

**Test.** `test_an_input_that_was_first_read_after_the_save_is_remembered` in
`tests/faults/test_remembered_versions.py`.
