# The majority that a resume needs

## The problem

Two sides of a cut must not both resume. The first rule was a majority of the seats, each claimed by the disk that listed it. Seats move,
and no write takes one off a disk and puts it on another. So each kind of move had its patch, and a quarter of the simulator's
findings were of this rule.

Nothing had tested what the rule was for. A new check parts the disks at random after every halt, those of crashed hosts included,
and asks the planner on both sides. **Both sides resumed in 56 of 3,000 schedules.** A replaced machine kept its claim, so its seat counted twice.
The docs had admitted that for crashed machines. It holds as well for live ones, which the other side of a cut has evicted.

## Options

Only the last was built.

| option | flaw |
|---|---|
| The giver of a seat names its heir, and the seat counts if both are there (before) | Mends a seat that is on no disk, but not one that is on two |
| Each disk records its pod's newest view | Few lines, and no patch. But an evicted machine beyond a cut never hears the view, and counts there with the other pods of its side |
| A majority of the machines in a majority of the pods | Refuses after two crashes in one of two pods |
| The disks that wrote the last job save | Exact, and needs no record. But two crashes in each pod of three between job saves would leave no majority |
| A list of voters in every record, changed by joint majority | Two more synced writes on every machine for each change |

The root changes the list in two steps, each once all seated machines have synced the last: to both lists, and then to the new one alone.
A resume takes the newest list that any of its disks has. The plan carries that over unchanged, so a resume, a move, an eviction and another number
of machines are all one case: the seated machines differ from the list.

- **At most 15 voters.** All 4,096 ids would be 32 KB in each heartbeat and record. With a sample, most crashes in a large fleet change nothing.
- **No ids for disks.** An id in the record does not exist until that is synced, and a file of its own outlives a lost record. So voters are machine ids, and a
  record lists all that have run on its disk. An old copy of a disk lacks the newer ones. Format 1's seat numbers fit in as ids.
- **The root does not wait for a majority of the old list,** which may be dead while the job can go on. Those disks, if they come back, can then resume it. That is the one exception left.

## Before and after

| | `be32d72` | `26268d7` |
|---|---|---|
| both sides resume, of 3,000 schedules from seed 1 | 56 | 0 |
| resumes that needed `--without-majority`, all after lost disks | 10 | 8 |
| exceptions in the guarantees | 2, and one that was not known | 1 |
| special cases | 8 | 3 |
| lines of `src/protocol` | | 174 more, of which about 130 are for [other numbers of machines](another-number-of-machines.md) |

The schedules favoured long cuts, power cuts, crashes, and crashes in every pod. The later ones also change the number of machines.

Gone: bequests with their file and their expiry, seats that are moving, records of the run before the last, resigning at an eviction, disclaiming seats as a spare,
seating the last run's machines before any other, workers that wait for the first record, and waiting for stragglers by the count of seats.
New: no job save counts before there are voters, spares record the list too, and a machine that returns to its run keeps the newer list that it had.

We had hoped for less code, and the second option would have given that. It would also have kept the fault.

## Beginning again

Machines that know of no save need no majority to begin again. They kept the job's id and took the next run number, so two sides that both did
wrote files with the same labels, and a resume could mix them (seeds 110024663 and 120088605). That matters once a program observes values.

| option | flaw |
|---|---|
| Ask for a majority here too | Refuses a job that has nothing to lose, and before the first list there are no voters |
| A fresh id and the next run number | A late disk has a lower run number, so it would join, and its saves would be deleted |
| A fresh id and the same run number (built) | Jobs tie on their run number more often |

A late disk with a job save now refuses to join, as it does with blank machines. The mark of printed lines and the wait for stragglers carry over.
With `--without-majority`, and so under `--local`, the job keeps its id as before.

A tie goes to the newer job save, then to a finished job, then to the one that has printed more, and then to the higher count in the voters' edition,
which a job that begins again carries on. Counting each job's disks was tried first. It chose an abandoned job after the fleet had shrunk, and a line was printed twice
(seed 13403, favouring full disk, power cut, stop, crash of a pod and crash of neighbours). If both sides have saved and their disks meet, one job wins whole, or the resume refuses.

One limit is as it was: a disk joins any job with a higher run number than its own, and drops its saves once that job has one. Here that takes
a run that went on without the disk and recorded no job save, and then a start from the beginning. The old saves can no longer be resumed in between.

The check of two sides goes by the id alone again. The simulator now clears only the disks that stand in a new job's way, so that ties are tested.
Those include a disk with a later mark of printed lines, as the output check has forgotten the old job's lines (seed 14493, with the same faults).

## Format 2

Voters needed new fields, and positional ones cannot grow. Records and labels are now CBOR with names. JSON would refuse an argument that is not UTF-8, and
Protobuf would be a new dependency for two small types. A save's content is unchanged.

Format 1 is translated as it is read. Rewriting it would copy every save, change a shared archive from many machines at once, and leave a refused resume
unreadable for the release that wrote it.

## Since then

A job that begins again keeps its id, since [runs have ids of their own](bugs/resume-mixes-the-saves-of-two-runs.md), and it
[needs its voters too](bugs/both-sides-of-a-cut-run-before-the-first-job-save.md). The root [waits for a majority of the old
list](bugs/two-sides-run-after-a-cut-takes-most-voters.md). [The first plan names the voters](bugs/spare-without-voters-lends-a-job-its-id.md), and the root
[knows them by their disks](bugs/blank-replacement-passes-for-a-lost-voter.md). [Run numbers decide nothing between jobs](bugs/host-with-a-finished-job-wipes-a-saved-job.md).
