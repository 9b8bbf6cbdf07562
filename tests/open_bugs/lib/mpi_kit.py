"""What the scripts on MPI programs share: builds, MPICH, gates, and hosts with folders of their own.

A program that calls `gate("name")` passes boundaries until the script calls `open_gate("name")`.
"""
import random
import socket

import os
import signal
import subprocess
import time

from rig import (
    BUILD,
    HERE,
    Job,
    POLDER,
    WORK,
    broken,
    bug,
    end_own_processes,
    own_processes,
    right,
    run,
    send,
)

GATES = WORK / "gates"
GATES.mkdir()
os.environ["GATES"] = str(GATES)
CALM = "--dead-after 5"

_GATE = r"""
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int gate_is_open(const char* name) {
  char path[4096];
  int rank, open = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  snprintf(path, sizeof path, "%s/%s", getenv("GATES") ? getenv("GATES") : "", name);
  if (rank == 0) open = !getenv("GATES") || access(path, F_OK) == 0;
  MPI_Allreduce(MPI_IN_PLACE, &open, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  return open;
}
void gate(const char* name) {
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) fprintf(stderr, "at the gate %s.\n", name);
  while (!gate_is_open(name)) usleep(20000);
}
void gate_(const char* name, size_t size) {
  char text[100];
  snprintf(text, sizeof text, "%.*s", (int)size, name);
  gate(text);
}
"""


def _build(source, flags, name_of, suffix):
    source = HERE / source
    wrapper = {".c": "mpicc", ".cpp": "mpicxx", ".f90": "mpifort"}[source.suffix]
    program, gate = WORK / (source.stem + suffix), WORK / f"gate{suffix}.o"
    (WORK / "gate.c").write_text(_GATE)
    for command in (
        [name_of("mpicc"), "-c", "gate.c", "-o", gate],
        [name_of(wrapper), "-O2", source, gate, "-o", program, *flags],
    ):
        done = run(*command)
        if done.returncode:
            broken(f"{source.name} does not build: {done.stderr[-800:]}")
    return program


def build_mpi(source, *flags):
    return _build(source, flags, lambda wrapper: BUILD / "bin" / f"polder-{wrapper}", "")


def under_mpich(source, ranks, folder, *arguments, flags=()):
    """What the program prints under MPICH, with all gates open."""
    program = _build(source, flags, lambda wrapper: f"{wrapper}.mpich", "-mpich")
    variables = {name: value for name, value in os.environ.items() if name != "GATES"} | {
        "UCX_TLS": "self,sm"
    }
    done = run(
        "mpiexec.mpich",
        "-hosts",
        "127.0.0.1",
        "-launcher",
        "fork",
        "-iface",
        "lo",
        "-n",
        ranks,
        program,
        *arguments,
        cwd=folder,
        env=variables,
        stdin=subprocess.DEVNULL,
    )
    if done.returncode:
        broken(f"the program fails under MPICH: {done.stdout[-400:]} {done.stderr[-400:]}")
    return done.stdout


def folder(name):
    (WORK / name).mkdir(parents=True, exist_ok=True)
    return WORK / name


def open_gate(*names):
    for name in names:
        (GATES / name).touch()


def wait_for(what, test, job=None, limit=90):
    deadline = time.monotonic() + limit
    while not test():
        if time.monotonic() > deadline or (job and not job.running() and not test()):
            broken(f"never saw {what}: {job.err[-600:] if job else ''}")
        time.sleep(0.02)


def at_gate(job, name):
    wait_for(f"the gate {name}", lambda: f"at the gate {name}." in job.err, job)


def new_save(job, field="saved_in_memory"):
    """Waits for a save from after this call."""
    now = job.steady()["superstep"]
    return job.until(
        "a new save", lambda s: (s[field] or 0) > now + 2 and all(p["protected"] for p in s["pods"])
    )


def machine_of(job, rank):
    def find(status):
        return [m for m in status["machines"] if any(w["rank"] == rank for w in m["workers"])]

    return find(job.until(f"rank {rank}", find))[0]


def after_rollback(job, before=0):
    """Waits until a pod has rolled back and caught up. False if the job has ended instead."""
    deadline = time.monotonic() + 90
    while job.running() and time.monotonic() < deadline:
        pods = job.status().get("pods") or []
        if sum(p["rollbacks"] for p in pods) > before and all(
            p["protected"] and not p["recovering"] for p in pods
        ):
            return True
        time.sleep(0.1)
    return job.running() and broken(f"no rollback: {job.err[-600:]}")


def power_cut():
    """Ends all of the script's processes at one instant."""
    for pid in own_processes():
        send(pid, signal.SIGSTOP)
    end_own_processes()


def last_words(job):
    lines = [line for line in job.err.splitlines() if "failed" in line or "halted" in line]
    return (lines or job.err.splitlines() or [""])[-1][:400]


def _free_ports(count):
    low, high = map(int, os.environ.get("PORTS", "23000-23999").split("-"))
    while True:
        first = random.randrange(low, high - count, 4)
        try:
            for port in range(first, first + count):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            return first
        except OSError:
            pass


class Hosts:
    """A job under `--join` on loopback. Host N starts in the folder hostN, which no other host uses."""

    def __init__(self, count, flags, program):
        self.flags, self.program, self.port = flags.split(), program, _free_ports(4 * count)
        self.folders = [folder(f"host{number}") for number in range(count)]
        self.agents, self.all = {}, []
        run(POLDER, "keygen", WORK / "key")

    def start(self, *numbers, flags=()):
        join = ",".join(f"127.0.0.1:{self.port + 4 * number}" for number in range(3))
        for n in numbers:
            own = [
                "--join",
                join,
                "--key",
                WORK / "key",
                "--address",
                "127.0.0.1",
                "--port",
                self.port + 4 * n,
                "--domain",
                f"host{n}",
                "--name",
                f"host{n}",
                *flags,
            ]
            self.agents[n] = Job(
                f"disk{n}",
                self.flags + own,
                self.program,
                cwd=self.folders[n],
                start_new_session=True,
            )
            self.all.append(self.agents[n])

    out = property(lambda self: "".join(agent.out for agent in self.all))
    err = property(lambda self: "".join(agent.err for agent in self.all))
    until, steady = Job.until, Job.steady

    def live(self):
        return {number: agent for number, agent in self.agents.items() if agent.running()}

    def running(self):
        return bool(self.live())

    def status(self):
        return next((s for s in (a.status() for a in self.live().values()) if s.get("pods")), {})

    def host_of(self, rank):
        for _ in range(300):
            for number, agent in self.live().items():
                for machine in agent.status().get("machines", []):
                    if machine["pid"] == agent.process.pid and any(
                        w["rank"] == rank for w in machine["workers"]
                    ):
                        return number
            time.sleep(0.1)
        broken(f"no host has rank {rank}: {self.err[-600:]}")

    def crash(self, number):
        send(self.agents[number].process.pid, signal.SIGKILL, group=True)
        self.agents[number].wait()

    def drain(self, number):
        send(self.agents[number].process.pid, signal.SIGTERM)
        return self.agents[number].wait(60)

    def wait(self, limit=90):
        """The exit status of the hosts that ran to the end: 1 if any has failed."""
        codes = [agent.wait(limit) for agent in self.agents.values()]
        return None if None in codes else next((code for code in (1, 2, 75) if code in codes), 0)

    def stop(self):
        run(POLDER, "stop", "--dir", self.agents[self.host_of(0)].dir)
        return self.wait()


def same_as_mpich(source, *arguments, flags=(), prepare=lambda place: None, refusal=None):
    """The verdict on a run of three ranks without faults. `refusal` is a word that a right refusal has."""
    program = build_mpi(source, *flags)
    for name in ("ours", "theirs"):
        prepare(folder(name))
    expected = under_mpich(source, 3, WORK / "theirs", *arguments, flags=flags)
    job = Job("job", f"--shape 3 --local 3 {CALM}", [program, *arguments], cwd=WORK / "ours")
    status = job.wait()
    if status == 1 and refusal and refusal in last_words(job):
        right(f"refused by name: {last_words(job)}")
    if status != 0:
        bug(f"exit status {status}: {last_words(job)}")
    if job.out != expected:
        bug(
            f"MPICH prints {expected.splitlines()}. Polder prints {job.out.splitlines()}, and exits"
            " with 0"
        )
    right(job.out.splitlines())
