# A resume that added or dropped `--archive` emptied written files

**Found by** independent testing of backups, by a model.

**How it showed.** After a stop, the same command with or without an archive finished with status 0, and its table had only the rows after the save. So did a backup of `--dir` without its hidden folder.

**Cause.** The notes' place followed this run's flags. With no notes, the way back's opening emptied the file.

**Fix.** A resume goes on with the notes where they are. Under `--local`, where every machine sees all notes, a way back that would empty a file with no note fails the job first. So it does on any hosts in a resume that accepts a change. That covers a job of 0.4.0, which kept no notes and lost its rows in the same way. A first version let every run pass that accepts a change, and so missed it. The second refused a file from `mkstemp`, which independent testing found. So the file must be older than the worker.

On any hosts, the way back now leaves alone each file that [the rank's save lists](../own-files.md).

**Cost.** An upgraded job that writes a file before its loops is refused until that file is moved away. On several hosts a new one rightly has no notes, so [a file's age now decides](../missing-notes.md) everywhere.

**Test.** `tests/faults/test_resumed_files.py`.
