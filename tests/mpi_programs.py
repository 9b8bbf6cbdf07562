"""Builds the programs in mpi/programs for Polder and for MPICH, and runs them."""

import os
import re
import subprocess
from pathlib import Path

import pytest

from local_cluster import PATIENCE_SECONDS, SANITIZER, program, run

PROGRAMS = Path(__file__).parent / "mpi" / "programs"
TWO_PODS = "--shape 2x3 --local 6 --spares 2 --save-every job=101"
CALM = "--dead-after 10"
ON_OWN_DISK = ["sh", "-c", 'mkdir -p "disk$PPID" && cd "disk$PPID" && exec "$@"', "sh"]

needs_image = pytest.mark.skipif(bool(SANITIZER), reason="no sanitizer can run an image")

# MPICH spins as it waits, so six ranks on one core would pass one message in each time slice.
YIELDING = """
#include <dlfcn.h>
#include <sched.h>
unsigned ucp_worker_progress(void* worker) {
  static unsigned (*real)(void*);
  if (!real) real = dlsym(RTLD_NEXT, "ucp_worker_progress");
  const unsigned events = real(worker);
  if (!events) sched_yield();
  return events;
}
"""


def build(folder, compiler, *words):
    """`compiler` is a wrapper of Polder or a command. A word may name a file in programs/."""
    command = program(compiler) if compiler.startswith("polder-") else compiler
    result = folder / f"{Path(words[0]).stem}-{compiler}"
    arguments = [PROGRAMS / word if (PROGRAMS / word).is_file() else word for word in words]
    done = run(command, *arguments, "-o", result)
    assert done.status == 0, done.stderr
    return result


def build_both(folder, compiler, *words):
    return [build(folder, name, *words) for name in (f"polder-{compiler}", f"{compiler}.mpich")]


def inside(folder, script='exec "$@"'):
    """A prefix for `start_job`."""
    folder.mkdir(exist_ok=True)
    return ["env", "-C", str(folder), "bash", "-c", script, "bash"]


def in_mount_namespace(script, path):
    """A prefix for `start_job`. The script has the path as $0."""
    prefix = ["unshare", "--mount", "sh", "-c", script + ' && exec "$@"', str(path)]
    if run(*prefix, "true").status != 0:
        pytest.skip("needs a mount namespace")
    return prefix


def after_new_boot(folder):
    script = 'echo $$ > "$0" && mount --bind "$0" /proc/sys/kernel/random/boot_id'
    return in_mount_namespace(script, folder / "boot")


def with_trap(folder):
    """A wrapper that gives workers dying.c."""
    trap = build(folder, "gcc", "dying.c", "-shared", "-fPIC", "-D_GNU_SOURCE")
    return ["sh", "-c", f'LD_PRELOAD="$LD_PRELOAD:{trap}" exec "$@"', "sh"]


def run_mpich(folder, ranks, *command, stdin=""):
    folder.mkdir(exist_ok=True)
    source = folder.with_name("yielding.c")
    source.write_text(YIELDING)
    library = build(folder.parent, "gcc", source, "-shared", "-fPIC", "-D_GNU_SOURCE")
    words = ["mpiexec.mpich", "-iface", "lo", "-genv", "LD_PRELOAD", library, "-n", ranks, *command]
    done = subprocess.run(
        list(map(str, words)),
        cwd=folder,
        env={**os.environ, "UCX_TLS": "self,sm"},
        input=stdin,
        capture_output=True,
        text=True,
        timeout=PATIENCE_SECONDS,
    )
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def files_in(folder):
    paths = filter(Path.is_file, folder.rglob("*"))
    return {str(path.relative_to(folder)): path.read_bytes().split(b"\n") for path in paths}


def rounds_in(output):
    return re.findall(r"rounds (\d+)", output)[0]


def wait_for_work(job):
    """Until the job is protected, and has gone on beyond a save from after this call."""
    start = job.wait_for(lambda status: status["state"] == "running")["superstep"]
    return job.wait_for(
        lambda status: status["superstep"] - 20 > status["saved"] > start
        and all(pod["protected"] for pod in status["pods"]),
        "a new save",
    )


def crash_every_pod(job):
    status = wait_for_work(job)
    before = [pod["rollbacks"] for pod in status["pods"]]
    for pod in status["pods"]:
        machines = [one for one in status["machines"] if one["pod"] == pod["id"]]
        # Not the one that prints, whose last lines may come twice.
        job.signal_machine(max(machines, key=lambda one: [w["rank"] for w in one["workers"]]))
    job.wait_for(
        lambda now: all(pod["rollbacks"] > was for pod, was in zip(now["pods"], before)),
        "a rollback in every pod",
    )


def stop(job):
    wait_for_work(job)
    assert run(program("polder"), "stop", "--dir", job.directory).status == 0
    result = job.finish()
    assert result.status == 75, result.stderr
    return result.stdout


def through_faults(start_job, folder, *command, script='exec "$@"'):
    """The output of a program that meets a crash in every pod, a stop and a resume."""
    gate = folder.with_name("stop")
    how = {"env": {"STOP_FILE": str(gate)}, "prefix": inside(folder, script)}
    job = start_job(TWO_PODS, *command, **how)
    crash_every_pod(job)
    output = stop(job)
    job = start_job(TWO_PODS, *command, directory=job.directory, **how)
    wait_for_work(job)
    gate.touch()
    result = job.finish()
    assert result.status == 0, result.stderr
    return output + result.stdout
