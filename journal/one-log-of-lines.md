# One log of lines, and one mark

**The problem.** A job over ssh does not need its launcher, so hosts keep lines, and a later run prints them. That run may use ssh, Slurm, `--local` or
`--join`, another `--dir`, or only the archive. By 0.3.0 "what has been printed" was decided in four places: the record, the agent's receipt, a mark for each run
in the launcher's folder, and empty files in the archive that only `--join` read. Runs were named by the launcher, with a time and a digest of the command, and the
job that owned a run's lines was inferred from those names and from three more files on each disk. One bug was left that this could not fix:
[lines that `--join` had printed came again over ssh](bugs/lines-shown-by-hand-come-again-over-ssh.md).

## Options

| option | verdict |
|---|---|
| Teach the launcher to read the archive's `.polder-shown-*`. | Those stretches were not exact, so it could lose lines. One more case in a mechanism that guesses. |
| Replicate kept lines in the protocol, so that the next root has them all and a launcher is a plain pipe. | The cleanest for launchers. But the backlog has no bound when a launcher is gone for a day, so it needs a disk-backed log that is copied at each change of view. A job that has finished has no root to print it. Not built. |
| Count bytes through the whole job, with one number as the mark. | A gap then shows in the numbers alone. But after a power cut a record can lag behind the save that the resume takes. The next run would then number new lines below the mark, and they would be dropped. And a run with `--join` between two over ssh looks like a gap. Not built. |
| **Number by (job, run, byte), with the protocol's own ids, and keep the printed stretches.** | Built. |

## The design

The root already counted a run's bytes. It now hands the job's and the run's id along, so nobody infers an owner: a line belongs to the job in its place.
`LineLog` (`src/agent/output/line_log.hpp`) is the only code that decides whether a line is due, is a repeat, or must wait. Stand-ins, launchers and agents all print kept lines through it.

- The mark is a set of stretches, and not one number. So "printed" is exact: a late copy of printed lines is dropped, and late lines that were never printed go to
  `unread-output`. 0.3.0 could not tell those apart after a gap, and put both there.
- With an archive, the mark lives there, and the archive's held files are read in place. That removed the moving of lines to `--dir` and back when a run was refused.
- Kept lines wait until the run has started, or has found its job finished. Only then is the job known. `Ending::job` names a finished one.
- A disk's record says how many bytes its run counted as printed. A relay sends that as an empty stretch, which is how missing last lines show.

A wrong guess: lines that turn up after their gap was given up could simply be printed, if nothing later had been. But the message of the failed run
promises them in `unread-output`, and a test held us to it.

## What it cost

- The mark is synced for each batch of lines, and with an archive that is now a sync on the shared file system. It needs `flock` to work there.
- `--join` agents without an archive cannot share a mark. Each prints what its own disk has kept, and each line is on only one.
- Lines that an earlier release has kept have no places. Those on a host are printed first. Those that were held in `--dir` or the archive go to `unread-output`.

The launcher's files on lines went from 1,327 lines to 557. With what moved to `src/agent/output`, the source is 226 lines shorter.
