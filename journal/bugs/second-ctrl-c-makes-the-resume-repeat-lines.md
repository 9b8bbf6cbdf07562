# After Ctrl-C twice, the resume prints lines again

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** plain use: Ctrl-C twice, which docs/running.md gives as the way to halt at once, and then the same command. Expected:
each of 600 lines once. Got 26 twice with the slow disk of the script. On an ordinary disk, with 32 MiB a worker, five of six halts repeated
1 to 5 lines.

**Cause,** at `cd084d8`: read. driver.cpp, `heed_signals`: the second signal exits with no word to the protocol, so neither
`PodMember::close` nor `record_once_printed` runs. The disk has only the mark that `keep_record` last got through the disk's queue, where it
waits behind save files.

**Open.** Nothing has been tried, and the cause is from reading. The idea: on this exit too, write the record with the mark of what has been
written, ahead of any queued save file. The launcher must give the root the moment that this takes.

**Test:** none yet.
