from rig import CONTROL, Job, WORK, bug, right
from ops_kit import STEPS, await_line, finish, last_words, model, stop, total

# A job is stopped. On one of its six disks, reading the ledger then gives EIO, as from a bad sector. The control has
# that error on the same disk's record and saves instead. (Reading /proc/self/mem at offset 0 gives EIO.)
program = model()
flags = "--shape 2x3 --local 6 --spares 1 --dead-after 5 --resume-attempts 2"
first = Job("job", flags, program)
await_line(first, 5)
saved = stop(first)
disk = WORK / "job/m4"
for path in (
    [disk / "record", *disk.glob("saves/job-*")] if CONTROL else list(disk.glob("ledgers/inputs-*"))
):
    path.unlink()
    path.symlink_to("/proc/self/mem")
for _ in range(2):
    job = Job("job", flags, program)
    if (code := finish(job)) == 0 and total(job) == 6 * STEPS:
        right(f"resumed from {saved}")
bug(f"two resumes ended with status {code}: {last_words(job)}")
