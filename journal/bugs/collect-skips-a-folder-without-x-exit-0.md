# `--collect` silently leaves out a file whose `stat` fails

**Found by** independent testing, by a model.

**How it showed.** The trigger: An ordinary user's program gives a results folder mode 644. Expected, and what came: Status 1. Got
"finished", status 0 and no file.

**Cause.** By reading: src/cli/remote/file_sender.cpp:64 takes any failure of `stat` for "no file". So also EIO and ESTALE (read).

**Fix.** Every failure to look at an entry fails the round, unless the entry is gone, is a link to nothing, or was unreadable before the job
came.

**Cost.** None.

**Test.** `AFileInAFolderThatCannotBeEnteredIsAFailure` in `tests/launch/collect_test.cpp`.
