# `--collect` silently leaves out a file whose `stat` fails (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: An ordinary user's program gives a results folder mode 644. Expected, and what came: Status 1. Got
"finished", status 0 and no file.

**Cause.** By reading: src/cli/remote/file_sender.cpp:64 takes any failure of `stat` for "no file". So also EIO and ESTALE (read).

**Fix.** None yet. An idea: Report every error but ENOENT.

**Cost.** None.

**Test.** None yet.
