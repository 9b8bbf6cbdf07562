# The resume wipes the lines that an agent kept while the launcher was away

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** The launching machine is lost, the job is halted on a host as the manual says, and the same command resumes it.
`--resume-attempts` after an ssh outage takes the same path. Expected: 500 lines. Got 352 and status 0; lines 13 to 160 are neither printed
nor in any file.

**Cause,** at `cd084d8`: src/agent/output/program_output.cpp:60 counts lines as printed after 10 s of silence, and
src/cli/remote/relay.cpp:83 truncates `output` at the next start (read).

**Open.** Nothing has been tried, and the cause is from reading. The idea: Before a start, pass on what `output` holds beyond the receipt,
ahead of any new line, or move it to `unread-output` and say so. The same for a finished job.

**Test:** none yet.
