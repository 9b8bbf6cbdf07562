"""An MPI peer's machines on this host."""

import asyncio
import shutil
import sys
import tempfile
from pathlib import Path

from .mpi_coordinator import Coordinator
from .runs import Run
from .team import Machine, Site, Team
from .wire import KEEP_WARM_S, device_towards, listen

# Ranks keep their checkpoints in memory-backed files.
MEMORY_FOLDER = "/dev/shm"
HEARTBEAT_S = 0.1
LAUNCHER = Path(__file__).parent.parent / "mpi-launcher"


class MpiTeam(Team):
    def __init__(self, run: Run, site: Site, started: float, ended: asyncio.Event) -> None:
        super().__init__(run, site, started, ended)
        self._folder = Path(tempfile.mkdtemp(prefix="polder-bench-", dir=MEMORY_FOLDER))
        self._port = site.port + 1 if site.port else 0
        self._machines: dict[int, Machine] = {}  # by process group
        self._seats: dict[int, Machine] = {}
        self._coordinating: tuple[asyncio.Server, asyncio.Task[None]] | None = None

    async def start(self) -> None:
        if self.site.coordinates:
            coordinator = Coordinator(self.run.machines, bool(self.run.crash_gap_s))
            server = await listen(self.site.hosts, self._port, coordinator.serve)
            self._port = server.sockets[0].getsockname()[1]
            self._coordinating = server, asyncio.create_task(coordinator.watch())
        for index in range(self.run.machines + self.run.spares):
            if self.site.index in (None, index):
                await self._start_machine(index if index < self.run.machines else None)

    def machine_in(self, seat: int) -> Machine | None:
        return self._seats.get(seat)

    async def replace(self, machine: Machine) -> None:
        await self._start_machine(None)

    def hear(self, group: int, line: str) -> None:
        match line.split():
            case ["seated", seat]:
                self._seats[int(seat)] = self._machines[group]
            case ["progress", launch, step]:
                self.mark(0, int(step), int(launch))
            case ["failed", *words] if not self.ended.is_set():
                self.fail(" ".join(words))
            case _:
                super().hear(group, line)

    async def stop(self) -> None:
        await super().stop()
        if self._coordinating:
            server, watching = self._coordinating
            server.close()
            watching.cancel()
        shutil.rmtree(self._folder)

    async def _start_machine(self, seat: int | None) -> None:
        name = f"launcher-{len(self._machines)}"
        disk = self._folder / name
        disk.mkdir()
        hosts = self.site.hosts
        peer = hosts[0] if self.site.coordinates else hosts[-1]
        options = {
            "host": hosts[-1],
            "port": self._port,
            "device": self.site.device or device_towards(peer),
            "machines": self.run.machines,
            "ranks": self.run.ranks,
            "disk": disk,
            "seat": seat,
            "heartbeat": HEARTBEAT_S if self.run.crash_gap_s else KEEP_WARM_S,
        }
        words = [f"--{option}={value}" for option, value in options.items() if value is not None]
        command = [sys.executable, str(LAUNCHER), *words, "--", *self.program()]
        group = await self.spawn(name, command)
        self._machines[group] = Machine(group, disk, pod=0)
