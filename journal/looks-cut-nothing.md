# A look cuts nothing

## The problem

A rank held `log-PID` open, and crashed two supersteps after its save. Its successor wrote another name. The old log was cut back to the save all the same, with no copy and with status 0.

[Own files](own-files.md) restored a file once the replay *came to* its name, and a `stat` or a listing of the folder counted. Polder's own check of the saved streams is such a `stat`, so the program need not even look.
A draft that nobody wrote then took the file's place. A rotated log was put back at once, and its later parts were removed.
The cut rows were kept only for a file that was opened to append. Those of a table that was opened with `"w"` were gone, also where the replay wrote other rows, against the manual.

## Options

None was timed. All but the last were judged on paper.

| option | verdict |
|---|---|
| hide Polder's own `stat` | It mends the test, and any listing by the program cuts the log again. |
| let a look see the file as it is | A replay that asks whether its log exists, to write a head, gets the answer of the future. |
| cut, and keep a displaced copy until the replay has written the rows | Nothing is lost, but the rows leave the log for a hidden file, and the copy has to be followed through further crashes. |
| drop a draft that nobody wrote | Only an exact replay has a draft. A changed program, lost notes and a rotation cut at once. |
| **show a look the saved version, and decide nothing** | Chosen. |

## The rule

A file loses bytes only once the replay takes it up: it opens it to write, renames it or removes it, or does so to another name of its rotation. `OwnFiles::take_over` is the one place that decides.
Until then a look gets a private copy of the saved version, and the name stays in the saves as it was. A file that is missing or older is still put back by a look, since that loses nothing.
Whatever a file that has only grown then loses goes to `.polder-displaced-NAME`, however it was opened.

So a program that merges `log-*` at its end on that rank reads each row once, though the old log on the disk has the rows after the save too.

## Cost

Each look at a log that is never taken up compares it with the save anew, up to 16 MiB, as another rank may have come to it since. Runs without a restart do nothing new.
A stream that is opened to read before the file is taken up stays on the copy, as it did on a draft, and gets no rows once the file itself is written.
A file that was made after the save is hidden only until the replay has passed its last change. Otherwise its folder could never be removed.

**Test.** `tests/faults/test_untaken_files.py`.
