# Output that is slow or fails

The root wrote the program's lines on its loop, and counted them as printed when it asked for the write. With a reader at
200 KB/s, one superstep of 300 KB kept it silent for 1.5 s. It was evicted in mid-write, and its successor's lines were spliced
into its own. On a full disk, 625 of 2,001 lines arrived, with exit status 0.

| option | verdict |
|---|---|
| A thread with a queue, and the mark moves as before | The heartbeats go on, but the queue has no bound, and a crash or a failed write loses all that is in it. |
| Spool to a file under `--dir`, and print from there | The same loss, as a crash takes the disk too. |
| A round counts as printed only when its write has returned | Chosen. The logs already keep every round beyond that mark, and no save of all pods counts beyond it. So a resume or a new root has the rest. |

The root delivers no rounds to its own workers while 1 MiB is on its way. Without that, the logs would fill to their budget first.

- **A halt** may come with lines on their way. Its record is written at once with the old mark, and again with the new one if they all
  arrive. Waiting for them before the halt would have left the root running, for a launcher, long after the rest had gone.
- **A planned move** of the root waits until nothing is on its way, or the next root would print that again.
- **Pipes** get whole lines, up to 4,096 bytes in a write, which the kernel never splits. A lock between processes would cover longer
  lines too, but a frozen root would hold it against its successor.
- **Files** get a round's lines or none. A short write is cut off again.
- **A reader that has gone** is no reason to halt. A closed terminal would then end a 30-hour forecast, and the launcher would be
  essential after all. The lines go to a file, and the exit status says so.

## Over ssh

The agent prints to a file, so it never blocked. But the launching side did, and with it the reports behind the lines, and its
failed writes were ignored. It now writes each stream on a thread and says how far it has come. The relay puts that in a small file,
for which the agent waits. After 10 s without such word the agent goes on alone, as a job must outlive its launcher. This also
closed a known gap: the last lines before a host died used to arrive late or never.

## What else could block the loop

Starting a worker waits until its `exec` is done, and so for the program's file system, after a check that may read the whole program. Both now
run on a thread. Two things remain. A machine reads the archive's list on its loop, but before it has offered itself, when nobody waits for it.
And a read or a replay that needs a spilled part of the log may wait for the local disk.

## Standard error

Messages had a thread already, with a queue that dropped lines beyond 65,536, and a launcher killed its agents 5 s after the end
whatever they had left to write. Now an agent stops reading its workers' pipes at 256 KiB, and a launcher waits for one that says
it has lines. Agents shared one pipe to the launcher, which mixed their long lines. A packet socket keeps each write whole.
