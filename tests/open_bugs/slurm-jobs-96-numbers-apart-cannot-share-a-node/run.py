import os
import time

from rig import CONTROL, POLDER, PYTHON, WORK, broken, bug, right

import contextlib

from lab import HEAD, open_lab, start_slurm  # the project's private cluster

if os.geteuid() != 0:
    broken("making namespaces takes root")
GAP = 95 if CONTROL else 96
MODEL = """import os, sys, time, polder
with polder.Job() as job:
    for step in job.supersteps(2000):
        if not os.path.exists(f"hurry-{sys.argv[1]}"):
            time.sleep(0.1)
        if job.rank == 0:
            step.print("step", step.number)
"""


def play(lab):
    def run_with_shared_nodes(host, *command, plain=lab.run):  # the settings are written by then
        if "mungekey" in str(command[0]):
            with open(WORK / "slurm/slurm.conf", "a") as settings:
                settings.write("SelectTypeParameters=CR_Core\n")
        return plain(host, *command)

    lab.run = run_with_shared_nodes
    os.environ.update(start_slurm(lab), OMP_NUM_THREADS="1")
    (lab.shared / "model.py").write_text(MODEL)

    def submit(name):
        (lab.shared / f"{name}.out").touch()
        lab.run(
            HEAD,
            "sbatch",
            "--nodes=3",
            "--no-kill",
            f"--chdir={lab.shared}",
            f"--output={name}.out",
            f"--job-name={name}",
            "--wrap",
            (
                f"exec {POLDER} run --page off --dead-after 5 --shape 3 --dir {name}-job --"
                f" {PYTHON} model.py {name}"
            ),
        )

    def happens(test):
        deadline = time.monotonic() + 60
        while not test() and time.monotonic() < deadline:
            time.sleep(0.3)
        return test()

    submit("first")
    if not happens(lambda: "step 3\n" in (lab.shared / "first.out").read_text()):
        return None
    lab.run(
        HEAD,
        "sh",
        "-ec",
        f"for n in $(seq {GAP - 1}); do sbatch -H -J other --wrap true; done; scancel -n other",
    )
    (lab.shared / "hurry-second").touch()
    submit("second")
    happens(lambda: not lab.run(HEAD, "squeue", "-hn", "second"))
    return (lab.shared / "second.out").read_text()


with contextlib.redirect_stdout(None), open_lab(WORK, "abc") as lab:
    output = play(lab)
if not output:
    broken("the two jobs did not run side by side")
if "step 1999\n" not in output:
    bug("the second job fails: " + " ".join(output.splitlines()[-2:]))
right("two jobs shared their nodes")
