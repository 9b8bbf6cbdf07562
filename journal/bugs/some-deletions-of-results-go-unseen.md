# Some deletions of a result still go unseen

**Open.**

**Found by** the work on [the fix](collect-takes-anybodys-deletion-for-the-jobs.md), by a model.

**How it showed.** The status is 0 if somebody deletes a result after a run without `--collect`, or within 2 s of its first growth through a file that has stayed open since its copy was sent. So it is once the job has started a tool that is not heard, or if the host's agent crashes within 2 s.

**Cause.** A run without `--collect` tells of no removals, so a later one cannot know whose a deletion was. A write through an open file leaves no trace but the file.

**Fix.** None. To call every missing file of such a run lost would fail each job that rotates its restart files across a stop. The second needs the agent to hold every result open.

**Cost.** None.

**Test.** Two expected failures in `tests/launch/test_deleted_results.py`.
