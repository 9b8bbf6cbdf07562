# A resume with `--join` printed the kept lines of the job before

**Found by** independent testing of launches over ssh, by a model.

**How it showed.** A job over ssh lost its launcher and was stopped. Agents with `--join --start-over` began a new job on its disks. After a stop, their
resume printed the old job's 100 kept lines as its own, with status 0.

**Cause.** An agent asked whether its disk's record fits the command. By then the record was the new job's, and nothing said whose the lines are.

**Fix.** The first agent with no relay notes the record's job in `output-owner`. The lines are printed only while the record names that job
(`src/cli/remote/joined_lines.cpp`). Otherwise they stay in `output`.

**Cost.** One more tiny file on such a disk.

**Test.** `test_a_resume_by_hand_does_not_print_the_kept_lines_of_the_job_before` in `tests/launch/test_delivery.py`, seen to fail without the fix.
