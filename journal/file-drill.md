# A drill of written files

## The problem

Each way of writing a file had a test of its own, with one fault at one fixed place. Two rounds of fixes passed them all, and one crash still lost a moved rank's saved rows.
The bugs lay in combinations: a language's buffers, a way of writing, the place of the fault, and the disk on which the rank comes back. One helper function of the tests even dropped repeated rows.

## The design

| option | why not |
|---|---|
| `polder drill` on a program that writes in many ways | it compares with a calm run under Polder, so a calm run's own mistake passes. Its faults come by the clock, and it has one disk |
| generate a program for each seed | a compiler run for each seed, and each habit written four times |
| **a plan of acts, and a small interpreter in each language** | chosen |

A seed draws eight habits, such as a table that stays open, a rotated log or records at fixed places. Each is of one rank, or of several that take turns. `tests/faults/writing_plans.py` turns them into acts such as `open`, `write` and `rename`.
The programs in `tests/faults/scribes` carry those out with their language's own streams, units, descriptors and mappings. The oracle carries them out on a dictionary of bytes, in 25 lines.

Three gates lie anywhere among a rank's acts, so a fault comes between a write and its rename, or with a buffer half full. The faults are a killed worker, a crash in one pod or in both, a drain, a stop, a power cut, a rebooted host, and a touched input that takes all pods back.
Half of the seeds run on hosts with disks of their own, under `--collect`. A third of the files get a letter that depends on the process, as a time of day would, so a replay's bytes differ.

Status 0 must mean the oracle's bytes under the oracle's names. The only other end allowed is the refusal of a log that several ranks hold open or rotate. `--collect` copies no deletion, so it may leave a name that the plan once used.

## What it found

On `40150740` all of the first eight seeds failed. Six ended with status 0 and wrong bytes, one with a false race of versions, and one in a removal. A seed takes 4 to 11 s on a busy host.

It then ran against [own files](own-files.md) as that was built. The first version passed its own tests, and failed 8 of 16 seeds. Two of those were a power cut before the first job save, which the drill no longer draws: a job without a save starts anew, and appends to its logs again. Over some 60 seeds it showed:

| habit and fault | result |
|---|---|
| a moved rank's Fortran unit that stays open | saved rows were lost |
| a log that is rotated in the superstep of a power cut | a row came twice |
| a Fortran unit that is opened on first use, and killed in that superstep | its first row came twice |
| removing an older frame, after a crash or on another host | the call fails, or `--collect` takes it for somebody else's removal |

The first three are mended. These still meet known issues, and are left out:

| what | why |
|---|---|
| removing another rank's older frame, and checking the result | a replay finds it gone |
| removing older frames on unshared disks | `--collect` took a moved rank's removal for somebody else's |
| a touched input on unshared disks | in 2 of the last 4 such seeds, going back after a move ended with status 1: "no note of what it holds" for a log that is emptied before the loops, and a false race of a rotated log |

`--file-habits` draws the first two kinds all the same. Logs of several ranks were left out too, until they [got a book](shared-logs.md).

Seed 5 ended with a false race of one rank's two versions in 6 of 42 runs, and the drill took that for an expected failure. A list of all offers showed why.
A resume wrote a file's saved bytes again, and the agent was killed before it had posted the notice. Such a touch may be a tool's, so it counts in the new run. But the sender inferred it from the file's stamp, which names no view, so no replay could take it back.
The stamp also made a touch of each file that had stayed open before all pods went back. The manifest now notes each touch with the view in which it was seen. After that, 28 of 28 runs passed.
To ignore touches while no tool runs would have been shorter, but a tool in the background that repeats old bytes would then lose unseen.

28 further seeds on unshared disks showed two more:

| seeds | what happened | the mend |
|---|---|---|
| 29 and 71, nearly always | Ranks took turns at one name. A replay wrote an early version on a spare, while the last one's writer only repeated it in a shadow, unheard. The later view won, so the early bytes came with status 0 | the agent tells of each write that it diverts, as MPI's replays already did |
| 53, once | A rank had left its host by the time that its open file's last bytes were seen. They got the host's new view, and raced with the rank's own. That is by reading the files' stamps, as it did not recur | a heard file keeps its view unless a tool may have changed it |

One of the first eight seeds once had not ended after 70 s. Its cause is not known.

## Wrong guesses

- The drill first told a lost machine from its successor by its process id. Hosts have their own ids, so it waited for ever. It now waits for the pod's next view.
- It then waited for ever after a crash that took all pods back, since the next run counts its views anew.
