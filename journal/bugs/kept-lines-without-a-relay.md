# Kept lines were misplaced in two cases where no relay runs

**Found by** reading the code, by a model. Both need a job over ssh that ran on after its launcher was lost.

**How it showed.**

- Agents that were started with `--join` did not look for kept lines in the archive. If the disk that had them was gone, they ended with 0 and without those lines.
- A job with no save gives way to a new one if the program or an input has changed. Under `--local`, that first printed the old job's kept lines.

**Cause.** Both printed before the agents had a plan, and only the plan tells which job runs and which agent prints. The local launcher guessed from the disks' records.

**Fix.** The root prints them, before its own first line (`AgentOptions::print_earlier_lines`), and the guess is gone. If the run has no line, they come at its end.

Under `--join`, each agent still prints its own disk's, of which the archive has copies. So an empty `.polder-shown-*` there names each stretch that has been dealt with,
and a mark names the job before a new one can replace the archive's record (`src/cli/remote/joined_lines.cpp`).

**Cost.** Kept lines wait for the run's first line. A few tiny files stay in an archive that had such lines. Under `--local`, a root that is frozen as it prints them
keeps its successor from printing until it wakes or is killed.

**Left.** A new job under `--join` leaves the last one's lines in the archive, as before. With the archive alone, nothing tells which of its lines the lost launcher had written after all.

**Test.** `test_agents_that_are_started_by_hand_print_the_archives_kept_lines` and the three after it in `tests/launch/test_delivery.py`. It and
`test_a_new_job_on_one_host_does_not_print_the_lines_of_an_unsaved_one` were seen to fail without the fix.
