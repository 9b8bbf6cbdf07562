# Kept lines are misplaced in two cases where no relay runs

**Open.**

**Found by** reading the code, by a model. Both need a job over ssh that ran on after its launcher was lost.

- Agents that are started with `--join` do not look for kept lines in the archive. If they resume from it alone, they end with 0 and without those lines, which stay
  there until a launcher comes. Every agent sees the archive, and none knows before the plan that it will be the one that prints. Not tried.
- A job with no save gives way to a new one if the program or an input has changed. Under `--local`, that first prints the old job's kept lines. The launcher must print them before
  its agents print, and goes by the disks' records. Only the agents compare those. They would have to wait for the launcher, which they never need. Not tried.

**Test.** `test_agents_that_are_started_by_hand_print_the_archives_kept_lines` and `test_a_new_job_on_one_host_does_not_print_the_lines_of_an_unsaved_one` in
`tests/launch/test_delivery.py`, expected to fail.
