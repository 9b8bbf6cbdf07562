"""This host's agents, of a job that has more of Polder's machines than there are hosts.

Agent n runs on host n modulo the number of hosts, so the machines of a pod are on different hosts.
"""

import asyncio
import collections
import contextlib
import json
import os
from pathlib import Path
from typing import Any

from .polder_team import JOIN_HOSTS, LOOSE_WATCH_S, UNSEATED_WATCH_S, PolderTeam
from .runs import Run
from .team import Machine, Site

TIMED_EVENTS = ("plan", "fault", "rollback", "protected", "job_save", "halt")


def _children(pid: int) -> dict[str, list[int]]:
    """By name."""
    found = collections.defaultdict(list)
    with contextlib.suppress(OSError):
        for listing in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in listing.read_text().split():
                found[Path(f"/proc/{child}/comm").read_text().strip()].append(int(child))
    return found


def _processor_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class PackedTeam(PolderTeam):
    """A fault hits the agent that was dealt its seat, and none once that has crashed."""

    def __init__(self, run: Run, site: Site, started: float, ended: asyncio.Event) -> None:
        super().__init__(run, site, started, ended)
        self._numbers = range(run.machines + run.spares)
        self._agents: dict[int, Machine] = {}
        self._disks: list[Path] = []
        self._seated_groups: set[int] = set()

    async def start(self) -> None:
        for number in self._numbers[self.site.index :: len(self.site.hosts)]:
            self._agents[number] = await self._launch(number, number >= self.run.machines)
            self._note_moment("launched")
        self._watching = asyncio.create_task(self._watch())

    def machine_in(self, seat: int) -> Machine | None:
        return self._agents.get(seat)

    def wipe(self, machine: Machine) -> None:
        self._time_events(machine.disk)
        machine.disk.rename(machine.disk.with_suffix(".lost"))

    async def replace(self, machine: Machine) -> None:
        await self._launch(next(n for n, one in self._agents.items() if one == machine), True)

    async def end_if_stalled(self) -> None:
        """Only the run's limit ends it."""

    async def stop(self) -> None:
        await super().stop()
        for disk in self._disks:
            self._time_events(disk)

    async def _launch(self, number: int, is_spare: bool) -> Machine:
        self._lives += 1
        disk = self._directory
        self._disks.append(disk)
        options = [
            *self._job_options(),
            *self._agent_options(number, is_spare),
            *self.site.polder_options,
            *self.run.launch.split(),
        ]
        command = [self._polder, "run", *options, "--", *self.program()]
        group = await self.spawn(f"m{number}", command)
        if not is_spare:
            self._seated_groups.add(group)
        return Machine(group, disk, number % self.run.pods)

    def _began_in_a_seat(self, group: int) -> bool:
        return group in self._seated_groups

    def _note_moment(self, name: str, at_s: float | None = None) -> None:
        self.record.moments.setdefault(name, []).append(self.now_s() if at_s is None else at_s)

    @staticmethod
    def _events(disk: Path) -> list[dict[str, Any]]:
        with contextlib.suppress(FileNotFoundError):
            return list(map(json.loads, (disk / "events.jsonl").read_text().split("\n")[:-1]))
        return []

    def _time_events(self, disk: Path) -> None:
        has_rolled_back = False
        with open(self.site.out / "events.jsonl", "a") as kept:
            for event in self._events(disk):
                print(json.dumps(event), file=kept)
                has_rolled_back |= event["kind"] == "rollback"
                if event["kind"] in TIMED_EVENTS:
                    again = " again" * (event["kind"] == "protected" and has_rolled_back)
                    self._note_moment(event["kind"] + again, event["time"] - self._started)

    async def _watch(self) -> None:
        seated = [(n, one) for n, one in self._agents.items() if n < self.run.machines]
        await asyncio.gather(*(self._watch_one(number, agent) for number, agent in seated))

    async def _watch_one(self, number: int, agent: Machine) -> None:
        """Only leaders and keepers are asked for their status, which costs a process each time."""
        worker = Path(self.program()[0]).name[:15]  # as the kernel cuts it
        workers = self.run.workers // self.run.machines
        while len((children := _children(agent.group))[worker]) < workers:
            await asyncio.sleep(UNSEATED_WATCH_S / 2)
        self._note_moment("running")
        leads, has_stepped = bool(self._events(agent.disk)), False
        while leads or (number < JOIN_HOSTS and not has_stepped):
            await asyncio.sleep(LOOSE_WATCH_S if has_stepped else UNSEATED_WATCH_S)
            status = await self._status(agent.disk) or {"machines": [], "pods": []}
            own = [machine["pod"] for machine in status["machines"] if machine["pid"]]
            for pod in (pod for pod in status["pods"] if pod["id"] in own):
                self.mark(
                    pod["id"], step := pod["superstep"] + pod["job_superstep"], pod["rollbacks"]
                )
                if step and not has_stepped and leads:
                    self._note_moment("stepping")
                if step and not has_stepped and "etcd" in children:
                    used = sum(map(_processor_s, [agent.group, *_children(agent.group)["etcd"]]))
                    self.record.timings.append(
                        f"keeper m{number} used {used:.2f} s of CPU to start"
                    )
                has_stepped |= step > 0
