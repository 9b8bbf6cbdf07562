# A power cut loses printed lines for good, if standard output is a file

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** `polder run ... >> out`, and a power cut. The kernel holds up to about 30 s of such a file in memory. The script stands
in for the cut by logging every sync, and cutting the file back to its last synced size. Expected: all 200 lines after the resume, perhaps
some twice. Got: job save 100 and the mark of printed lines were synced, the file never was, and the resume exited with 0 and 102 lines
missing.

**Cause,** at `cd084d8`: the log of syncs shows none of that file. program_output.cpp:44 confirms a line after `write`, and the record
(pod_member.cpp, `keep_record`) and the saves are then synced on that word.

**Open.** Nothing has been tried, and the cause is from reading. The idea: if standard output is a regular file, `fdatasync` it before the
mark goes into any record or a job save counts; one sync can serve many lines. `unread-output`, each agent's `output` over ssh, and the
remote launcher's receipts need the same.

**Test:** none yet.
