# A mistyped resume took the kept lines from their job

**Found by** independent testing of launches over ssh, by a model.

**How it showed.** Hosts had kept lines for a lost launcher. A resume with a wrong argument was refused, and the right command then ended with status 0 and
without those lines. They lay in a file `unread-output`.

**Cause.** Relays and the launcher took the lines of another command for another job's, and set them aside before the agents had said whether the command may run.

**Fix.** Relays pass on all kept lines but those of a discarded job. They are held in `--dir`, and each run's mark there names its job. Once the new run has
started, its job's lines are printed, and the others are disowned (`src/cli/remote/line_owner.hpp`). A run that never starts leaves them held, and gives the
archive back what it took. Agents under `--local` print without waiting, so there the launcher goes by the disks' records.

**Cost.** Kept lines come after the start, no longer before it, and pass through `--dir`. One more sync of a mark in each run.

**Test.** `test_a_mistyped_resume_loses_no_kept_line` and `test_a_refused_run_gives_the_archive_its_kept_lines_back` in `tests/launch/test_delivery.py`, seen to fail without the fix.
