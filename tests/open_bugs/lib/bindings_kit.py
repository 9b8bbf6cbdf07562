"""Compares a program's lines when it runs alone with those of a job that meets one ordinary fault."""
from concurrent.futures import ThreadPoolExecutor

import os
from pathlib import Path

from rig import BUILD, CHECKOUT, CONTROL, HERE, Job, PYTHON, WORK, broken, bug, crash, right, run

os.environ["OMP_NUM_THREADS"] = "1"
FLAGS = "--shape 3 --local 3 --spares 1"


def python(*arguments, file="program.py"):
    return [PYTHON, HERE / file, *arguments]


def build_fortran(source, *flags):
    program = WORK / Path(source).stem
    done = run(
        "gfortran",
        "-O2",
        *flags,
        CHECKOUT / "include/polder/polder.f90",
        HERE / source,
        "-o",
        program,
        f"-L{BUILD}",
        f"-Wl,-rpath,{BUILD}",
        "-lpolder",
    )
    if done.returncode:
        broken(f"{source} does not build: {done.stderr[-800:]}")
    return program


def through_fault(name, program, fault, superstep, flags=FLAGS):
    """The exit status, the lines and the messages. `fault` is "crash" or "stop". The control has none."""
    job = Job(name, flags, program)
    before = ""
    if not CONTROL:
        status = job.until(
            "a save",
            lambda s: (s.get("saved_in_memory") or 0) >= superstep
            and all(pod["protected"] for pod in s["pods"]),
        )
        if fault == "crash":
            crash([machine for machine in status["machines"] if machine.get("pod") == 0][-1])
        else:
            if job.stop() == 0:
                broken("the job had finished before the stop")
            before, job = job.out, Job(name, flags, program)
    return job.wait(150), before + job.out, job.err


def judge(variants, may_refuse=(), superstep=20, flags=FLAGS, command=python):
    """`variants` maps the program's argument to its fault. The manual lets those in `may_refuse` fail by name."""

    def one(variant):
        alone = run(*command(variant))
        if alone.returncode or not alone.stdout:
            broken(f"{variant} does not run alone: {alone.stderr[-600:]}")
        code, out, err = through_fault(
            "job-" + variant, command(variant), variants[variant], superstep, flags
        )
        fault = "no fault" if CONTROL else variants[variant]
        if code == 0:
            is_right, words = (
                out == alone.stdout,
                f"expected {alone.stdout.strip()!r}, got {out.strip()!r}, status 0",
            )
        elif code == 1 and "failed:" in err:
            why = next(line for line in err.splitlines() if "failed:" in line).split(". Keep what")[
                0
            ]
            is_right, words = variant in may_refuse, f"status 1: {why[:260]}"
        else:
            broken(f"{variant} ended with {code}: {err[-600:]}")
        print(
            f"{variant} ({fault}): {words}, {'a' if 'RuntimeWarning' in err else 'no'} warning",
            flush=True,
        )
        return is_right

    with ThreadPoolExecutor(2) as pool:
        wrong = [
            variant for variant, is_right in zip(variants, pool.map(one, variants)) if not is_right
        ]
    if wrong:
        bug("another outcome than without a fault: " + ", ".join(wrong))
    right("every job gave the lines of the program run alone, or failed as the manual says")
