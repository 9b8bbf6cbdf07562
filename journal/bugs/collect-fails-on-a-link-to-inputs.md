# A link to inputs among the results gives status 1

**Found by** independent testing, by a model.

**How it showed.** `results/inputs` led to a disk with a `lost+found` that the user could not read. Each run ended with status 1.

**Cause.** All behind a new link was taken for the job's, also what could not be listed.

**Fix.** A folder outside that cannot be listed, and has not changed since the run began, is no failure. Nor is such a file.

**Left open in 0.3.0:** readable inputs are copied, and by the code that fails if the launcher has the same link to a read-only folder. We tried
leaving alone all files from before the job came to the host. Independent testing, by a model, showed that this loses the job's own frames
on a shared disk after a resume on another host (collect-skips-the-jobs-own-frames-behind-a-link), so it was undone. It needs the time of
the job's first start, which hosts do not know. Even with it, a file server whose clock is behind would make the job's first frames look like inputs. A needless copy
is the smaller harm.

**Cost.** None.

**Since 0.4.0** ([results by position](../results-by-position.md)). A file behind such a link is left alone if it is older than the job on that host and no worker was heard to write it, so a slow
clock hides none of the job's frames. Those that an earlier host wrote are that host's to deliver, and the run fails if it has not.

**Test.** `test_inputs_behind_a_link_are_not_copied` in `tests/launch/test_collect.py`.
`BehindALinkThatLeadsOutOnlyWhatTheJobWroteIsSent` and its neighbours in `tests/launch/collect_test.cpp`.
