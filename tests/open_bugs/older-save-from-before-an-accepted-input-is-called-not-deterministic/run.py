from rig import CONTROL, Job, broken, bug, right, run
from ops_kit import await_line, finish, last_words, model, rates, spans, stop, write

# A job accepts a changed input and saves, and is resumed once more. All copies of one piece are then damaged, and the operator goes back to a
# save from before the change, as Polder advises. The control never changes the input.
write("rate.txt", 1)
program = model("rate = lambda step: int(open(sys.argv[1]).read())", "rate.txt")
flags = "--shape 3 --local 3 --dead-after 5 --cut-off-after 8 --save-every job=10"
first = Job("job", flags, program)
await_line(first, 3)
stop(first)
run("cp", "-a", "job/m0", "old-disk")
write("rate.txt", 1 if CONTROL else 9)
second = Job("job", flags + " --accept-changed-inputs", program)
await_line(second, 33)
stop(second)
third = Job("job", flags, program)
await_line(third, 40)
stop(third)
run("sh", "-c", "truncate -s 50 job/m*/saves/*-seat-1; mv old-disk job/m3")
job = Job("job", flags + " --accept-older-save", program)
code = finish(job)
if "not deterministic" in job.err:
    bug(f"status {code}: {last_words(job)}")
right(spans(rates(job))) if code == 0 else broken(last_words(job))
