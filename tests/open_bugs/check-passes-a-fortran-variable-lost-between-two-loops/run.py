from rig import CONTROL, POLDER, broken, bug, build, right, run
from bindings_kit import build_fortran

# The control is the same program in C. Both have under 300 supersteps, so the check saves after each.
program = build("phases.c") if CONTROL else build_fortran("phases.f90")
missed = []
for spin_up in (100, 101, 102, 103):
    done = run(POLDER, "check", "--shape", "1", "--", program, spin_up)
    print(
        spin_up, done.returncode, " ".join(done.stdout.split("Look before")[0].split()), flush=True
    )
    if done.returncode == 0:
        missed.append(spin_up)
    elif "hidden state" not in done.stdout:
        broken(done.stdout + done.stderr)
if missed:
    bug(f"the check passed {len(missed)} of 4 programs that lose a variable")
right("the check found the lost variable each time")
