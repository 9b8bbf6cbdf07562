"""Runs a kernel on all seated cores at once, with no waiting, for the rate of each."""

import asyncio
import os

from .runs import Run
from .team import Machine, Site, Team


class RooflineTeam(Team):
    exit_wait_s = 5.0  # the first machine to finish ends the run

    def __init__(self, run: Run, site: Site, started: float, ended: asyncio.Event) -> None:
        super().__init__(run, site, started, ended)
        machines_here = run.machines if site.index is None else int(site.index < run.machines)
        self._cores = min(machines_here * run.cores, len(os.sched_getaffinity(0)))

    async def start(self) -> None:
        for _ in range(self._cores):
            await self.spawn("kernel", self.program())

    def machine_in(self, seat: int) -> Machine | None:
        return None

    async def replace(self, machine: Machine) -> None:
        raise AssertionError("a roofline has no faults")

    def hear(self, group: int, line: str) -> None:
        match line.split():
            case ["rate", rate]:
                self.record.kernel_rates.append(float(rate))
                self.ended.set()
