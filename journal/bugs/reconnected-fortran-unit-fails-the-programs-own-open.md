# A unit that a restart had connected failed the program's own `open`

**Found by** independent testing of a fix, by a model. No release has it.

**How it showed.** A log was opened on first use with `action='write'`. Each restart ended in gfortran's `Cannot change ACTION parameter`.

**Cause.** The restart had connected the unit with default specifiers.

**Fix.** Only a unit on its default file is connected. If the program writes to any other without opening it, the job fails by name.

**Cost.** A program that opens a unit only in its first superstep is refused.

**Test.** `test_a_unit_that_a_superstep_has_opened_loses_no_row`.
