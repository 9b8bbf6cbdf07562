# Some deletions of a result went unseen

**Found by** the work on [the first fix](collect-takes-anybodys-deletion-for-the-jobs.md), by a model.

**How it showed.** The status was 0 if somebody deleted a result after a run without `--collect`, or within 2 s of its first growth through a file that had stayed open since its copy was sent.
So it was once the job had started a tool that is not heard, or if the host's agent crashed within 2 s.

**Cause.** Each case had an excuse of the form "the job might have done it".

**Fix.** A missing result is lost unless its removal was heard.

| excuse | in its place |
|---|---|
| the run did not collect | Every run over ssh or Slurm records writes and removals, and the first launch with `--collect` judges them. Such removals never grow old, since the host that wrote the file may come back later. |
| a tool ran | Nothing. The start of a tool is no longer told as a removal of the whole folder. |
| the file was open | Each update asks the kernel, by a lease, which of the files that were heard are open for writing. Such a file has not arrived. |
| the agent died | Removals are posted within 10 ms, and not 200. Only a file whose writer had passed no boundary since is let off: no save has that write, so a replay repeats it. |

The earlier note said that the open file needs the agent to hold every result open. That was a wrong guess: it is enough to know that the file was open, and to call it lost.

**What stays.**
- A file that is changed, and not deleted, has [a rule of its own](../foreign-changes.md#results-on-a-host).
- A file that nobody was heard to write is not missed. A static program's temporary files would otherwise fail its job whenever an update happened to list one.
- The last writes of an agent that dies in a run without `--collect` are not judged, since each temporary file that existed at its last post would count as lost.
- On NFS a lease tells nothing, so an open file counts as closed there.

**Cost.** A static tool that removes a worker's result before it has arrived gives status 1, until `do-without` waives it. So may an agent that dies within 10 ms of removing an older result that has not arrived, or is open.
Runs without `--collect` pay about ten system calls for each removal or rename. Beyond 20,000 removals, an agent forgets those that answer its own writes.

**Test.** `tests/launch/test_deleted_results.py`.
