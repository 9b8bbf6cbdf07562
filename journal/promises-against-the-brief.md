# Where the manual promises less than the project's aim

A reading of the manual of `cd084d8`, by a model, found 36 places that promise less than the aim, and 15 where two pages disagree.
This is what became of each. The aim is five promises: saves on two machines, exact reads, writes applied once, local rollbacks, and a clean halt.

## Weaker promises

| # | the limit at `cd084d8` | now, and why |
|---|---|---|
| 1 | A local variable that a loop changes is lost | Python names it and fails. In C and C++ it stays, as no library can tell a stack's live values from dead ones. `polder check` finds it |
| 2 | The replay check is a sample, on survivors only | It covers lost machines too, and all of an array when time allows. Padding and locals have no defined bytes to compare |
| 3 | Equal bits need equal arithmetic, and a worker's memory is unguarded | Kept. Only running everything twice could tell |
| 4 | A resume observes afresh | Kept: observed values after a save are in memory only. The resume prints its own lines from there, and a forecast takes its updates again from `forcing_used.csv` |
| 5 | Files that are not named may change | Kept. A job's own outputs, caches and devices cannot be told from inputs unless it names them |
| 6 | A changed small input is passed over on a resume | Kept. The job goes on with one version, which is the promise |
| 7 | Pod loops that read other pods depend on the shape | Kept. It is the model: a read sees the last boundary of its level |
| 8 | C++ stencil views are unchecked | The kernel is tried on single cells, and the job fails if it reads beyond its reach. Unset cells of `overwrite` stay undefined, which is what it is for |
| 9 | C checks no types. Python misses stale wrappers | Python is fixed. C has no types to check |
| 10 | `mpirun` runs lone copies. Zarr ignores `scale_factor` | The second copy [warns](bugs/leads-about-programs.md). Zarr is fixed |
| 11 | Undeclared feet pass, large grids skip checks, `time_step` is unchecked | The last two are fixed. A file that does not say feet gives nothing to go by |
| 12 | Oblique channels stand too deep, and fast flow surges | The surges are fixed. Stair-step banks need cut cells, which is another model |
| 13 | A forecast of format 1 resumes with unchecked inputs | Kept. That save [does not hold](bugs/leads-about-the-forecast.md) what would be needed |
| 14 | A failed forecast leaves a mix of two | Fixed: the last one moves to `previous_forecast/` |
| 15 | "Saved" means in memory | Kept. It is the aim's own definition, and job saves bound what a power cut costs |
| 16 | A second crash before a pod is protected may halt | Kept. Two copies survive one loss |
| 17 | A pod reads as `protected` during an election | Fixed |
| 18 | One machine keeps one copy | Kept. `--archive` gives it a second |
| 19 | Machines that know of no save begin a new job | Kept for blank disks, which cannot know better. A machine with a save stays out, and keeps it |
| 20 | The guard against two resumes can be lost | Voters follow each replacement, and an archive has a lease. Locks that a file system keeps local stay so |
| 21 | A new allocation may lack the saves | Kept. Other nodes cannot read a local disk, so it is refused or needs `--archive` |
| 22 | Halts are not resumed by default. An observing pod halts on a double loss | Kept. A halt's cause, such as a full disk, often lasts. A double loss is beyond the first promise |
| 23 | Memory can pass its bound | Early traffic, short messages and undo logs now count. The rest is what the program asks to hold, or a second seat |
| 24 | Lines may repeat if their printer is lost | Kept where no launcher lives: a write to a terminal and its record cannot be one step. `polder drill` excuses only that |
| 25 | Over ssh, a line counts as printed after 10 s without a launcher | The host keeps it, and the same command prints it. Attaching again would be a new feature |
| 26 | Effects outside Polder happen again. Equal lines of workers' own are shown once | Kept. Polder cannot undo them, and 4,096 equal warnings would hide all else |
| 27 | `--collect` loses a dead host's files | Saves wait for files. Clocks still pick between two files of one name, and deletions are not copied |
| 28 | Frames can step back in a replay | Fixed. A Zarr store needs a shared folder by its nature |
| 29 | Status 0 also means "drained" or "had finished" | Kept, and now only if that is true. A machine that cannot tell exits with 69 |
| 30 | A hung worker or reader is waited for | Kept. A long computation looks the same, and the status names it |
| 31 | A stencil's crash soon stops its neighbours | Kept. They need its halo, and none rolls back |
| 32 | A stall of 0.7 s evicts. Slow links and disks go unnoticed | An eviction costs only a rollback. A link or disk that gets no further now halts the job, by name |
| 33 | No job has finished on 450 to 1,000 machines | 1,000 do on one host. The aim's size is still a projection |
| 34 | Saves are not encrypted, and keys do not expire | Kept, as features that the aim does not ask for. A key that its group can read is refused |
| 35 | Other users of a host can read the page | Kept, and now said. It is read-only, and `--page off` ends it |
| 36 | The bundled etcd is fixed only by a new package | Kept. Depending on Debian's would start a service |

## Disagreements

| # | about | settled as |
|---|---|---|
| 1 | repeated lines | the guarantee, but for one known issue: a resume over ssh after a second Ctrl-C can repeat lines |
| 2 | lost lines | a host keeps what its launcher has not written. One known issue remains, if that host is lost too |
| 3 | a host's `output` | listed among Polder's files |
| 4 | a changed script or settings file among the arguments | a running job goes on with its copy, and a resume is refused. Both tables say so |
| 5 | a job save with two domains left | three machines, in two domains |
| 6, 7 | memory, and a third save | five times the state, and the manual's table lists what may take more |
| 8 | the default log | three times the state, and at least 256 MiB |
| 9 | job saves | 0.5% of the run, at most 2 minutes apart. The projection uses these now |
| 10 | `saved` | a resume starts there or later |
| 11 | the same bits after a resume | those of a failure-free run, as in the second promise. With `observe`, that is the run that observed the same |
| 12 | a measured time in a state | the job fails if the replay check sees it |
| 13 | status 1 | also lines or files that were not delivered |
| 14 | three machines for a pod | needed for the first promise. Fewer run, with the limits that the guarantees list |
| 15 | the changelog's heading | `cd084d8` has its own section |
