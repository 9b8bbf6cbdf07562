# Taking back what an MPI program wrote after its save

## The problem

[A replay writes each change once](files-of-an-image.md) because its receipt is an observed value. A resume with `--accept-changed-inputs` drops those values. It found the files as the last run had left them,
so it doubled appends, counted twice, and failed on a `mkdir` that had worked before. The first two ended with status 0. Our own messages send users to that flag.

## Options

Only the last was built.

| option | fails on |
|---|---|
| cut each file back to the size that the image knows | files that are first written after the save, and files with several writers, where it cuts off lines from before the save |
| let each save look at the sizes | ranks save at different times, so one may see what another has appended since |
| refuse files that are newer than the save | it compares the clocks of hosts and servers, and refuses nearly every job with a log |
| let the ranks compare what they know, in extra supersteps | they still know nothing of later files, and a later replay would need those supersteps too |
| a note in an extended attribute of the file | NFS 3 has none, and it goes when the file does |
| keep removed files by hard links | a model that replaces a large restart file often would fill its disk between two job saves |
| before a file's first change after each save, sync a note of how it was | hosts that do not share the starting folder, and large files that are replaced |

A journal on the disk had been turned down for rollbacks, since one pod would undo while another goes on. In these resumes all pods start from one superstep, so that objection falls.
The other, that it keeps every overwritten byte, is met by keeping only sizes, and the content of files of up to 1 MiB.

## Choices within it

- **Notes tell states, not steps.** The first note of a path at or after the save decides. So paths need no order among them, and a second attempt after a fault does no harm.
- **One rank acts for all, under a lock.** If each undid its own changes, one could cut off what another had just appended in the new run.
- **The lock's file says that the work is under way.** The run has given up the observed values before any worker can refuse, so the next resume owes the same work, even without the flag.
- **Nothing is deleted.** The end of a file may be a person's, or another job's. It is copied aside first.
- **A command is refused by name,** even `mkdir -p`, since nothing tells it from `cat part >> all`.
- **Old notes shrink to their time.** They reach back two job saves. A resume from an older one is refused, and does not guess.

It costs one sync for each file that a rank changes between two saves, and a second if it overwrites a small one.
