# A file among the arguments that arrived late was read by one pod only

**Found by** independent testing of changed code and inputs, by a model.

**How it showed.** An optional file arrived, and a machine crashed. The total was mixed, with status 0. After the end, the command
said "already finished".

**Cause.** Nothing was noted of a missing file.

**Fix.** Its absence is noted. A process that started after the file arrived does not see it at its first look, unless some
process has seen it arrive. To hide it for good would hang a program that waits for it. An absence that was noted after the last
save is dropped at a resume, so a job that failed for lack of a file goes on with it.

At first a switch that a program polls counted too, so a job with no save began anew and repeated its lines once the switch was there.
`test_a_second_ctrl_c_repeats_no_line_however_slow_the_disks` showed that. A third look now marks the file as one that is waited for.

An absolute argument also had another name once it existed, which a test of archives showed.

**Cost.** A record for each argument that is looked for in vain.

**Test.** `test_a_file_that_is_added_is_not_seen` and the two tests after it in `tests/faults/test_found_files.py`.

**Limit.** A program that looks twice before it decides sees the file at its second look.

**Closed in 0.4.0** by [checking inputs as files](../inputs-are-checked-as-files.md). A restart that finds the file fails the job, so a second look gains nothing. Workers that ask at different moments with no restart
in between still see the file as it is then, which no rule can tell from a wait. The tests are now in `tests/faults/test_arguments.py`.
