"""What all contenders have in common: processes on this host that play one run."""

import abc
import asyncio
import contextlib
import os
import re
import shutil
import signal
import subprocess
import time
import uuid
from dataclasses import dataclass
from pathlib import Path

from .record import Mark, Record
from .runs import STEPLESS, Run


@dataclass(frozen=True)
class Site:
    """Where runs take place. Without an index, this host plays all machines on loopback."""

    programs: Path
    data: Path
    out: Path
    hosts: tuple[str, ...] = ("127.0.0.1",)
    index: int | None = None
    port: int = 0
    device: str | None = None  # for MPI; by default, the one that leads to the other hosts
    key: Path | None = None
    polder_options: tuple[str, ...] = ()

    @property
    def coordinates(self) -> bool:
        """The last host does, because it is a spare and so has time for it."""
        return self.index in (None, len(self.hosts) - 1)

    @property
    def host(self) -> str:
        return self.hosts[self.index or 0]

    def programs_of(self, run: Run) -> Path:
        return Path(run.build, "bin").resolve() if run.build else self.programs


@dataclass(frozen=True)
class Machine:
    """All that the injector knows of a machine."""

    group: int
    disk: Path
    pod: int


def signal_group(group: int, number: signal.Signals) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(group, number)


def group_lives(group: int) -> bool:
    """A killed process keeps its ports until its last thread has ended. A zombie has none."""
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            state, _, own_group, *others = stat.read_text().rpartition(")")[2].split()
            threads = int(others[14])
            if int(own_group) == group and (state != "Z" or threads > 1):
                return True
    return False


def _kill_bearers(badge: str) -> bool:
    """Kills the processes that inherited this badge, and says whether there were any."""
    found = False
    for environment in Path("/proc").glob("[0-9]*/environ"):
        with contextlib.suppress(OSError):
            if badge.encode() in environment.read_bytes():
                os.kill(int(environment.parent.name), signal.SIGKILL)
                found = True
    return found


class Team(abc.ABC):
    """One contender's machines on this host, for one run."""

    exit_wait_s = 0.2  # after the digest, for last words

    def __init__(self, run: Run, site: Site, started: float, ended: asyncio.Event) -> None:
        self.run = run
        self.site = site
        self.record = Record()
        self.ended = ended
        self.crashed: set[int] = set()  # process groups
        self._started = started
        self._badge = uuid.uuid4().hex
        self._tasks: list[asyncio.Task[None]] = []

    @abc.abstractmethod
    async def start(self) -> None:
        """Starts this host's machines."""

    @abc.abstractmethod
    def machine_in(self, seat: int) -> Machine | None:
        """The machine that does this seat's work now, if it is on this host."""

    @abc.abstractmethod
    async def replace(self, machine: Machine) -> None:
        """Brings back a crashed and killed machine as an empty spare."""

    def wipe(self, machine: Machine) -> None:
        shutil.rmtree(machine.disk)

    def now_s(self) -> float:
        return round(time.time() - self._started, 3)

    def mark(self, pod: int, step: int, rollbacks: int) -> None:
        self.record.marks.append(Mark(self.now_s(), pod, step, rollbacks))

    def fail(self, reason: str) -> None:
        self.record.errors.append(reason)
        self.ended.set()

    def program(self) -> list[str]:
        name, *arguments = self.run.program()
        return [str(self.site.programs_of(self.run) / name), *arguments]

    def environment(self) -> dict[str, str]:
        own = dict(word.split("=", 1) for word in self.run.environment.split())
        if self.run.build:
            libraries = [str(Path(self.run.build, "lib").resolve()), os.getenv("LD_LIBRARY_PATH")]
            own["LD_LIBRARY_PATH"] = ":".join(filter(None, libraries))
        if "POLDER_TIMELINE" in own:
            own["POLDER_TIMELINE"] = str(self.site.out.resolve())
        return {**os.environ, **own, "POLDER_BENCH_BADGE": self._badge}

    async def end_if_stalled(self) -> None:
        """The host of the first seat does this, so that a hang does not last until the limit."""
        seen, since_s = None, self.now_s()
        while self.run.workload not in STEPLESS and self.now_s() - since_s < self.run.stall:
            await asyncio.sleep(1)
            first = self.machine_in(0)
            progress = next((m[2:] for m in reversed(self.record.marks) if m.pod == 0), None)
            if not first or first.group in self.crashed or (first, progress) != seen:
                seen, since_s = (first, progress), self.now_s()
        if seen:
            self.fail(f"no progress for {self.run.stall} s")

    async def spawn(self, name: str, command: list[str]) -> int:
        """Starts a process group of its own, logs its lines, and returns its id."""
        process = await asyncio.create_subprocess_exec(
            *command,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            start_new_session=True,
            env=self.environment(),
            cwd=self.site.data if self.run.scenario else None,
        )
        self._tasks.append(asyncio.create_task(self._follow(name, process)))
        return process.pid

    def hear(self, group: int, line: str) -> None:
        match re.sub(r"^\[pod \d+ rank \d+\]", "", line).split():
            case ["digest", digest] if not self.record.digest:
                self.record.digest, self.record.digest_at_s = digest, self.now_s()
                self.ended.set()
            case ["steps", steps, "cells", _]:
                self.record.steps = int(steps)
            case ["timing", *words]:
                self.record.timings.append(" ".join(words))

    async def stop(self) -> None:
        """Leaves no process behind."""
        if self._tasks:
            await asyncio.wait(self._tasks, timeout=self.exit_wait_s)
        while _kill_bearers(self._badge):
            await asyncio.sleep(0.05)
        await asyncio.gather(*self._tasks)

    async def _follow(self, name: str, process: asyncio.subprocess.Process) -> None:
        assert process.stdout
        line = ""
        with open(self.site.out / f"{name}.log", "a", buffering=1) as log:
            async for text in process.stdout:
                line = text.decode(errors="replace").rstrip()
                log.write(f"{self.now_s():8.3f} {line}\n")
                self.hear(process.pid, line)
        status = await process.wait()
        if status and process.pid not in self.crashed and not self.ended.is_set():
            self.fail(f"{name} on {self.site.host} exited with status {status}: {line}")
