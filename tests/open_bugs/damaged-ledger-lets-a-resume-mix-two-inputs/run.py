from rig import CONTROL, Job, WORK, bug, right
from ops_kit import (
    await_line,
    finish,
    last_words,
    model,
    power_cut,
    rates,
    spans,
    total,
    wipe,
    write,
)

# A job first reads its input after its job save, prints lines that rest on it, and loses power and its disks. The
# input is then updated. One bit of the archive's ledger has flipped. The control has a sound ledger.
write("rate.txt", 1)
program = model(
    "rate = lambda step: int(open(sys.argv[1]).read()) if step >= 34 else 0", "rate.txt"
)
flags = "--shape 3 --local 3 --dead-after 5 --save-every job=30 --archive archive"
first = Job("job", flags, program)
await_line(first, 52)
power_cut()
wipe("job")
write("rate.txt", 9)
if not CONTROL:
    ledger = next(WORK.glob("archive/ledgers/inputs-*"))
    content = bytearray(ledger.read_bytes())
    content[40] ^= 1
    ledger.write_bytes(content)
job = Job("job", flags, program)
code = finish(job)
printed = rates(first, job)
if code == 0 and "lines replace" not in job.err and {1, 9} <= {rate for _, rate in printed}:
    bug(
        f"status 0 and no notice. The lines say {spans(printed)}, which makes"
        f" {3 * sum(dict(printed).values())}, and the total is {total(job)}"
    )
right(f"status {code}: {last_words(job)}")
