# A resume that added or dropped `--archive` emptied written files

**Found by** independent testing of backups, by a model.

**How it showed.** After a stop, the same command with or without an archive finished with status 0, and its table had only the rows after the save. So did a backup of `--dir` without its hidden folder.

**Cause.** The notes' place followed this run's flags. With no notes, the way back's opening emptied the file.

**Fix.** A resume goes on with the notes where they are. Under `--local`, where every machine sees all notes, a way back that would empty a file while none of an earlier run is left fails the job first.

**Cost.** A job of 0.3.0 or earlier, which kept no notes, can get that message at its second resume. Still open: missing notes go unnoticed on several hosts, where a new host rightly has none, and in a run that accepts a change.

**Test.** `tests/faults/test_resumed_files.py`.
