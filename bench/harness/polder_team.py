"""Polder's machines on this host: `polder run --local`, or one agent of a real cluster."""

import asyncio
import contextlib
import functools
import json
import re
import shutil
import subprocess
from pathlib import Path
from typing import Any

from .record import Crash, Replay
from .report import crash_cost
from .runs import Run
from .team import Machine, Site, Team
from .wire import address_towards, on_loopback

# Asking for the status takes CPU time from the job, so it is done often only when it matters.
CLOSE_WATCH_S = 0.1
UNSEATED_WATCH_S = 0.5
LOOSE_WATCH_S = 3.0
LONGEST_RECOVERY_S = 60.0
JOIN_HOSTS = 3
FIRST_PORT = 7400
PORTS_PER_AGENT = 4
SUMMARY_ROW = re.compile(r" +(\D+?) +[\d.]+ s +([\d.]+)%")
# A job that steps a stencil prints a table instead. Of many machines it gives the median.
STENCIL_TITLES = re.compile(r" +machine +(useful .*)")
STENCIL_ROW = re.compile(r" +(?:\S+|median of \d+)((?: +\d+\.\d+){2,})$")


class PolderTeam(Team):
    exit_wait_s = 5.0

    def __init__(self, run: Run, site: Site, started: float, ended: asyncio.Event) -> None:
        super().__init__(run, site, started, ended)
        self._polder = str(site.programs_of(run) / "polder")
        self._lives = 0
        self._group = 0
        self._titles: list[str] = []
        self._holders: dict[int, Machine] = {}  # by rank
        self._crashes = [fault for fault in run.schedule() if fault.kind == "crash"]
        self._pod_seats = max(run.machines // run.pods, 1)
        self._watching: asyncio.Task[None] | None = None

    @property
    def _directory(self) -> Path:
        return self.site.data / f"life-{self._lives}"

    async def start(self) -> None:
        if (self.site.index or 0) >= self.run.machines + self.run.spares:
            return
        self._lives += 1
        options = [*self._job_options(), *self._machine_options(), *self.site.polder_options]
        options += self.run.launch.split()
        command = [self._polder, "run", *options, "--", *self.program()]
        self._group = await self.spawn(self._directory.name, command)
        self._watching = self._watching or asyncio.create_task(self._watch())

    def machine_in(self, seat: int) -> Machine | None:
        middle_rank = (2 * seat + 1) * self.run.workers // (2 * self.run.machines)
        return self._holders.get(middle_rank)

    def wipe(self, machine: Machine) -> None:
        self._keep_events()
        super().wipe(machine)
        if self.site.index is not None:
            shutil.rmtree(self.site.data / "results", ignore_errors=True)

    async def replace(self, machine: Machine) -> None:
        if self.site.index is not None:  # `--local` does this itself
            self._holders = {}
            await self.start()

    def hear(self, group: int, line: str) -> None:
        figures = {}
        if row := SUMMARY_ROW.match(line):
            figures = {row[1]: row[2]}
        elif row := STENCIL_TITLES.match(line):
            self._titles = row[1].split()
        elif row := STENCIL_ROW.match(line):
            figures = dict(zip(self._titles, row[1].split()))
        if self._began_in_a_seat(group):  # a spare's time would say nothing
            for name, figure in figures.items():
                self.record.summary.setdefault(name, []).append(float(figure))
        super().hear(group, line)

    async def stop(self) -> None:
        if self._watching:
            self._watching.cancel()
        await super().stop()
        self._keep_events()

    def _began_in_a_seat(self, group: int) -> bool:
        return bool(self._holders) and self._lives == 1

    def _job_options(self) -> list[str]:
        options = [f"--shape={self.run.shape}", f"--dir={self._directory}", "--page=off"]
        options.append("--summary")
        if self.run.contender == "unprotected":
            options.append("--protect=off")
        if self.run.crash_gap_s:  # the MPI peers are told this too
            options.append(f"--crash-every={self.run.crash_gap_s}")
        return options

    def _machine_options(self) -> list[str]:
        run, site = self.run, self.site
        if site.index is None:
            return [f"--local={run.machines}", f"--spares={run.spares}"]
        return self._agent_options(site.index, site.index >= run.machines or self._lives > 1)

    def _agent_options(self, number: int, is_spare: bool) -> list[str]:
        if not (peers := self.site.data / "peers").exists():
            peers.write_text("\n".join(self._addresses))
        host, _, port = self._addresses[number].rpartition(":")
        return [
            f"--machines={self.run.machines}",
            f"--join={','.join(self._addresses[: min(JOIN_HOSTS, self.run.machines)])}",
            *(f"--key={self.site.key}", f"--peers={peers}"),
            *(f"--name=m{number}", f"--address={host}", f"--port={port}"),
            *["--standby"] * is_spare,
        ]

    @functools.cached_property
    def _addresses(self) -> list[str]:
        """Of all agents. Agent n runs on host n modulo the number of hosts."""
        hosts, own = list(self.site.hosts), self.site.index or 0
        if not on_loopback(self.site.hosts):  # where routes cannot tell machines apart
            hosts[own] = address_towards(hosts[own - 1])
        ports = [FIRST_PORT + PORTS_PER_AGENT * place for place in range(self.run.agents or 1)]
        addresses = [f"{host}:{port}" for port in ports for host in hosts]
        return addresses[: self.run.machines + self.run.spares]

    def _keep_events(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            kept = self.site.out / f"events-{self._lives}.jsonl"
            shutil.copy(self._directory / "events.jsonl", kept)
            for event in map(json.loads, kept.read_text().split("\n")[:-1]):
                if event["kind"] == "replayed":
                    parts = [event[f"{part}_us"] / 1e6 for part in ("fetch", "restart", "replay")]
                    replay = Replay(event["time"] - self._started, event["pod"], *parts)
                    self.record.replays = sorted({*self.record.replays, replay})

    async def _watch(self) -> None:
        while True:
            asked_s = self.now_s()
            if (status := await self._status(self._directory)) and not self.ended.is_set():
                self._note(status)
            while self.now_s() < asked_s + self._watch_interval_s():
                await asyncio.sleep(CLOSE_WATCH_S / 4)

    def _watch_interval_s(self) -> float:
        if not self._holders:
            return UNSEATED_WATCH_S
        # On one host, other machines may be seen in their seats before the first is.
        times_the_start = self.site.index is None or self.machine_in(0)
        starting = times_the_start and not any(m.step for m in self.record.marks if m.pod == 0)
        return CLOSE_WATCH_S if starting or self._follows_a_recovery() else LOOSE_WATCH_S

    def _follows_a_recovery(self) -> bool:
        """Everyone knows the schedule, so the victim's next pod-mate knows when to look."""
        for fault in [f for f in self._crashes if 0 <= self.now_s() - f.at_s < LONGEST_RECOVERY_S]:
            pod, place = divmod(fault.seat, self._pod_seats)
            if self.machine_in(pod * self._pod_seats + (place + 1) % self._pod_seats):
                if crash_cost(Crash(fault.at_s, pod), self.record.marks).lost_s is None:
                    return True
                self._crashes.remove(fault)
        return False

    async def _status(self, directory: Path) -> dict[str, Any] | None:
        command = [self._polder, "status", "--json", f"--dir={directory}"]
        done = await asyncio.to_thread(
            lambda: subprocess.run(command, capture_output=True, env=self.environment())
        )
        return None if done.returncode else json.loads(done.stdout)

    def _note(self, status: dict[str, Any]) -> None:
        here = [
            machine
            for machine in status["machines"]
            if machine["pid"] not in self.crashed
            and (self.site.index is None or machine["pid"] == self._group)
        ]
        working = {
            worker["rank"]: Machine(machine["pid"], Path(machine["dir"]), machine["pod"])
            for machine in here
            for worker in machine["workers"]
        }
        # A machine lists no workers while it rolls back, but it still holds their ranks.
        fresh = set(working.values())
        spares = {machine["pid"] for machine in here if machine["pod"] is None}
        idle = {
            rank: machine
            for rank, machine in self._holders.items()
            if machine not in fresh and machine.group not in spares
        }
        self._holders = idle | working
        # A machine's news of other pods is too old to time anything by.
        own_pods = {
            machine.pod for machine in self._holders.values() if machine.group not in self.crashed
        }
        for pod in status["pods"]:
            if pod["id"] in own_pods:
                # An older build, as a contender, reports only the pod's own supersteps.
                outer = 0 if self.run.counts_steps else pod.get("job_superstep", 0)
                self.mark(pod["id"], pod["superstep"] + outer, pod["rollbacks"])
