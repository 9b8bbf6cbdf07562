# Beside a damaged record in the archive, old disks gave an older save

**Found by** a reading of the code, by a model.

**How it showed.** A job returned to hosts that it had left, and resumed from their save.

**Cause.** Without its record, the archive offered no file.

**Fix.** It offers each job's newest whole save anyway.

**Cost.** None.

**Test.** `test_old_disks_do_not_pass_for_the_newest_beside_a_damaged_record` in `tests/saves/test_whose_save.py`.
