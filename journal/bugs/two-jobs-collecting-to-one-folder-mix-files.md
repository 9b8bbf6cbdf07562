# Two jobs that collect to one folder get each other's bytes in their files

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** Two members of an ensemble, with different file names, one `--collect` folder, and files that arrive at the same time. No
fault. Expected: 16 whole files, or a refusal. Got 16 wrong files, 13 with the other job's bytes, and status 0 from both jobs.

**Cause,** at `cd084d8`: src/cli/remote/collect.cpp:106 and stand_in.cpp:113: the draft is `.draft-m0` in both jobs, and it is opened by
name for each part (read).

**Fix.** The draft's name holds the run's random id, and it stays open.

**Cost.** A stand-in that is killed may leave a hidden draft.

**Test.** Only the reproducing script.
