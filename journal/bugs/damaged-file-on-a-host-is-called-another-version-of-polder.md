# A damaged file was called another version of Polder

**Found by** independent testing of the launchers, by a model.

**How it showed.** With `output-offsets` cut to 0 bytes, a host stayed out of the resume, and was said to have another version.

**Cause.** The relay took every `Malformed` for a fault of the wire.

**Fix.** Only the decoding of messages speaks of versions. The file is read only if the host has kept lines, and is then named if it is damaged.

**Cost.** None.

**Test.** `test_a_damaged_index_of_printed_lines_keeps_no_host_out` in `tests/launch/test_endings.py`.
