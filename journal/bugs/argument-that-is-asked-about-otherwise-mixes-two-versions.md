# An argument that was asked about in other ways mixed two versions

**Found by** independent testing, by a model.

**How it showed.** A program took its rate from `getsize`, `lexists` or `isdir` of an argument, which grew or went during a stop.

**Cause.** Only a regular file that is gone gets a stand-in, and `lstat` does not ask the agent.

**Fix.** A file whose size has changed gets the stand-in too, which has the first size, and a finished job runs again. A process that was shown that size
and then opens the new file fails the job, since it might read only so many bytes. `--accept-changed-inputs` goes on.

**Cost.** That refusal also meets a program which only asked whether the file exists, if the file is first read after a change and a restart.

**Still open:** `isdir` and `lexists`. A folder among the arguments is most often the output's, which a program makes if it is missing, and a stand-in would keep it from that.
`realpath` calls `lstat` on each name, which would use up the looks that tell a question from a wait. So both would break more programs than they mend, and were not built.

**Test.** `test_an_argument_that_is_only_measured_keeps_its_size` and the three after it in `tests/faults/test_found_files.py`. The last is an expected failure.

**Closed in 0.4.0** by [checking inputs as files](../inputs-are-checked-as-files.md). Kind, size and being a link are recorded alike, and `lstat` asks the agent. A folder that the job makes or writes into is exempt.
The tests are now in `tests/faults/test_arguments.py`.
