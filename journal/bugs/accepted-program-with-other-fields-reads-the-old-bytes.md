# A record type with other fields passed for the same declaration

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** After `--accept-changed-program`, one field held another's bytes.

**Cause.** An element was known only by its size.

**Fix.** Python describes its types, and descriptions are compared if both the save and the program have one. C and C++
cannot name their fields, and a stencil's fields are not described. The manual says so.

**Cost.** A few bytes for each declaration in a save.

**Test.** `test_a_record_type_with_other_fields_is_another_declaration` in `tests/faults/test_remembered_versions.py`.
